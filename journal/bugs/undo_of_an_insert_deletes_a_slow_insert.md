# The undo of an insert deleted a peer's slow insert

**Found by** an independent test of undo, run by a model.

**How it showed.** An import ran on one node while a mistaken insert of one of its keys was made and undone on another. The import was confirmed, and that row was on no node.

**Cause.** A member's first answer promises that its later writes know of the target. But a slow write runs on the tables as they were when it began. Its insert then counted as having missed the undo's delete.

**Fix.** A member waits for such writes before that answer. It does not wait again during the reservation, since a slow write is stamped at its commit.

**Test.** `the_undo_of_an_insert_keeps_the_row_of_a_peers_slow_insert` in `crates/meshrow/tests/node/history/keeping.rs`.
