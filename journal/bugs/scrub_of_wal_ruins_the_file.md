# A flipped bit in the WAL cost a lone node its rows

**Found by** an independent test, run by a model.

**How it showed.** The scrub found the bit. The node then set all its files aside, and an import gave back 1,868 of 2,000 rows.

**Cause.** The scrub did not mark the file as damaged, so it was closed like a sound one. That removed the patches first, and then copied the WAL as far as the bad frame. A plain stop did the same.

**Fix.** The scrub marks the file. Closing [verifies, copies and syncs before it removes](../keeping-evidence.md), and otherwise leaves the files as a kill would.

**Test.** `a_fault_that_a_checkpoint_a_scrub_or_a_stop_meets_costs_no_more_than_a_kill` in `crates/store/tests/store/faults.rs`.
