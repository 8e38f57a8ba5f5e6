# A fork went unnoticed once one side was 256 decrees ahead

**Found by** reading the code, and then staged in the simulator and on real processes.

**How it showed.** Force split a fleet, and one side passed over 256 more decrees than the other. After the heal neither reported a fork. The side ahead also took the other's decrees for repeats of its own, and the writes after them, so the two sides' rows merged in silence.

**Cause.** A node compared a peer's latest digest with its own for that number, and kept only 256. Seals use those up in minutes.

**Fix.** Two lines of decrees part at a change of voters, members or schema. So from format 3 on, the ledger keeps *landmarks*: short digests of the last 16,384 decrees that are not seals.
A node refuses a decree or a snapshot that contradicts them. To a peer that is too far behind to check, it sends its last landmark and its last forced decree up to that peer's number.
The peer compares those with its own, and both then report the fork. Keeping more digests of every decree would only have moved the limit by hours.

**Cost.** A new format of the fleet, with one new message. The ledger grows by about 12 bytes for each such decree, up to 200 KB. Earlier releases refuse the directory once the format is on.

**Second fix.** A side that was over 16,384 landmarks ahead told a fork only by its latest use of force, so using force again hid the fork. From format 5 the ledger keeps a digest of every forced decree, at about 8 bytes each. A fork by force is thus reported at any distance.

**Third fix.** A fork without force still went unnoticed at that distance. From format 6, a peer whose decrees a node cannot check counts as forked, and the node takes none of its decrees, summaries or snapshots. That also covers a side that had passed only seals when the two parted.

No ledger of bounded size can tell every such fork. A side may have parted at any decree and stopped there, so the other must be able to check each one. So a member that was merely away for 16,384 landmarks had to be retired by force, and its unsent writes were stranded. They can be replayed, which is better than a silent merge. A ledger without a bound would in time outgrow the frame that offers a snapshot.

**Fourth fix.** Seals wait for a member that is away, so its decrees most likely end near the last seal. From format 7 the ledger also keeps 4,096 landmarks from there, of which up to 1,024 come before that seal. Such a member is then told from a fork at any distance. It costs 50 KB, and only once pruning has stood still for about 16,000 landmarks.

**What is open.** A member that goes away when the fleet has already passed over 3,000 landmarks without a seal, and then misses 16,384 more, still counts as forked. Keeping landmarks for each member would need their positions in the decrees, since every node must keep the same ones.

**Tests.** `forks::both_sides_report_a_fork_and_stay_apart_though_one_is_over_256_decrees_ahead` in the simulator, and `landmarks` among the ledger's, where `a_fork_by_force_shows_however_far_ahead_a_side_is_and_though_it_has_used_force_since` shows the second fix. `a_side_that_has_forgotten_where_they_parted_still_takes_nothing_of_the_other` shows the third, and `a_member_that_is_away_is_told_from_a_fork_however_many_decrees_it_misses` the fourth. `known_issue_that_a_member_which_has_only_missed_many_decrees_counts_as_forked` shows what is open. A ledger on disk, sent in pages, would need no bound.
