# A checkpoint copied a flipped bit into the patches

**Found by** an independent test, run by a model.

**How it showed.** A member whose checkpoint was first to meet the bit lost its whole file, though a read that met it cost only a replay.

**Cause.** The journal saw that the frame did not match the writer's note, and took it all the same. Frames with no note, or of a page with several, were not checked at all.

**Fix.** Every patch is checked before it is written, and a mismatch stops the run.

**Test.** `a_fault_that_a_checkpoint_a_scrub_or_a_stop_meets_costs_no_more_than_a_kill` in `crates/store/tests/store/faults.rs`.
