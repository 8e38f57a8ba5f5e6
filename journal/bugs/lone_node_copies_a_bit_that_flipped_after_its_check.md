# A lone node's checkpoint trusted an old check

**Found by** the sweep that was written for [the flipped bit in the WAL](scrub_of_wal_ruins_the_file.md), after that was fixed.

**How it showed.** A bit flipped in the last commit's frame. The checkpoint and the stop both succeeded, and the file could not be opened again.

**Cause.** A checkpoint skips its check of words that the journal has just checked. A fleet's only node journals at each commit, so that check could be hours old.

**Fix.** A check counts only for the checkpoint that follows it at once.

**Test.** `a_fault_that_a_checkpoint_a_scrub_or_a_stop_meets_costs_no_more_than_a_kill` in `crates/store/tests/store/faults.rs`.
