# A fork went unnoticed once one side was 256 decrees ahead

**Found by** reading the code, and then staged in the simulator and on real processes.

**How it showed.** Force split a fleet, and one side passed over 256 more decrees than the other. After the heal neither reported a fork. The side ahead also took the other's decrees for repeats of its own, and the writes after them, so the two sides' rows merged in silence.

**Cause.** A node compared a peer's latest digest with its own for that number, and kept only 256. Seals use those up in minutes.

**Fix.** Two lines of decrees part at a change of voters, members or schema. So from format 3 on, the ledger keeps *landmarks*: short digests of the last 16,384 decrees that are not seals.
A node refuses a decree or a snapshot that contradicts them. To a peer that is too far behind to check, it sends its last landmark and its last forced decree up to that peer's number.
The peer compares those with its own, and both then report the fork. Keeping more digests of every decree would only have moved the limit by hours.

**Cost.** A new format of the fleet, with one new message. The ledger grows by about 12 bytes for each such decree, up to 200 KB. Earlier releases refuse the directory once the format is on.

**Second fix.** A side that was over 16,384 landmarks ahead told a fork only by its latest use of force, so using force again hid the fork. From format 5 the ledger keeps a digest of every forced decree, at about 8 bytes each. A fork by force is thus reported at any distance.

**Still open.** At that distance, rows can cross in the moment before the report. And a fork without force goes unnoticed, which takes most voters booting from old images.

No ledger of bounded size can tell every such fork. A side may have parted at any decree and stopped there, so the other must be able to check each one. Refusing every peer that it cannot check would strand the writes of members that were merely away. A ledger without a bound would in time outgrow the frame that offers a snapshot.

**Tests.** `forks::both_sides_report_a_fork_and_stay_apart_though_one_is_over_256_decrees_ahead` in the simulator, and `landmarks` among the ledger's, where `a_fork_by_force_shows_however_far_ahead_a_side_is_and_though_it_has_used_force_since` shows the second fix. `known_issue_that_a_fork_goes_unnoticed_once_one_side_has_forgotten_where_they_parted` shows the limit.
