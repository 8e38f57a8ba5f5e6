# Most voters on images lose their seats if one has kept its mark

**Found by** an independent test, run by a model. **It is open.** It is beyond the fault model, and 0.4.0 has it too.

**How it shows.** Two disks of three go back to images. One machine boots, and on the other only the process restarts. The second's mark holds it back, but it vouches for the first, which answers.
When the sound voter returns, both become new members, whom no majority is left to admit. Retiring the old members by force lets them in.

**Cause.** [A voter keeps its seat](restored_majority_is_cast_out_for_good.md) if at least half of the voters have runs that the donor refuses. The second never started, and is cast out only for holding the first's run. So each counts one voter of three.

**A failed fix.** We dropped the count. A voter kept its seat if it had branched, or if it was rolled back, had not started, and held another voter's branch. That mended this history, and broke two others in `doubles::branches`:

- In `a_large_region_that_is_cast_out_takes_its_snapshots_from_the_fleet`, the region was not back after 60 s.
- In `two_trusted_images_that_follow_each_other_do_not_pass_for_their_members`, an image stayed its member.

**What a fix needs.** The first must know which voters hold its run, and a voter that has not started leaves no trace in the fleet state. It could save its vouchers with its vote. That has not been tried.

**Test.** The simulator's `doubles::branches::known_issue_most_voters_on_images_lose_their_seats_if_one_has_kept_its_mark` is expected to fail.
