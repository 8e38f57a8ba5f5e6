# A copied node replayed the write of its original over an unseen edit

**Found by** an independent test, run by a model.

**How it showed.** A node began as a copy of one that ran on. It got an edit, and then a write that the original made without seeing that edit. Both were retired. A plain replay on the copy overwrote the edit.

**Cause.** The copied `history/runs` names the origin of the original. So the copy took its later writes for its own, and all that precedes them in its log for seen.

**Fix.** Each start notes how far the earlier origins had come. The order of the log is proof only up to there.

**Cost and limits.** Version 0.4.0 makes no such note, and drops those that it finds. So a copy that has run 0.4.0 still trusts its log for the writes that it received before its upgrade.

**Tests.** `a_copy_of_a_directory_does_not_vouch_for_what_the_original_wrote_later`. Without the fix it fails only in some runs (one of four), since reports that cross can spare the edit.
