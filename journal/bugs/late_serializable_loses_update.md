# SERIALIZABLE was accepted after a read

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** The read was never checked, and an update was lost.

**Cause.** "No query yet" was judged by the steps, and `READ COMMITTED` keeps none for a plain read.

**Fix.** The transaction notes its first query, and a later change of level gets `25001`.

**Test.** `access_modes_follow_savepoints_and_cannot_be_loosened_late` in `crates/meshrow/tests/postgres/shortcuts.rs`.
