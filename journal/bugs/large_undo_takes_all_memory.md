# A large undo took the whole memory budget

**Found by** an independent test of undo, run by a model.

**How it showed.** The undo of 1,900,000 deleted rows took a node of 256 MiB to 280 MiB. `SELECT 1` was refused meanwhile, and so was the undo.

**Cause.** It built two hash maps of all rows. One was never checked against the budget, and the other only as small work, after it had doubled.

**Fix.** Each is now a sorted array of 20 bytes a row, where the maps took up to 57. The undo asks the budget before it allocates, for the sum of all that it has.

**Test.** `an_undo_that_outgrows_the_memory_for_large_work_is_refused_before_it_takes_that` in `crates/meshrow/tests/node/history/keeping.rs`. The undo of those rows alone now fits unless the node holds about 25 MB besides, and so the test failed once. It therefore writes half of them again, which the undo must also remember.
