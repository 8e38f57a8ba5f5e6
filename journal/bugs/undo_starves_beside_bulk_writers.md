# An undo never got its turn beside two bulk writers

**Found by** an independent test of undo, run by a model.

**How it showed.** While two clients kept sending large writes, an undo neither ran nor was refused, and its node's log grew.

**Cause.** The place of the slow write went to the oldest waiting slow write. Undos, replays and schema changes need it too, and went back to the ordinary queue.

**Fix.** All that waits for that place gets it in order of arrival.

**Test.** `an_undo_gets_its_turn_between_bulk_writes` in `crates/meshrow/tests/node/history/keeping.rs`.
