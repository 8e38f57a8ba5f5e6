# A backup held late updates of deleted rows

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** One node deleted ten rows, and another updated them before it had heard of that. The new values were in every backup until the fleet pruned, though no query showed them.

**Cause.** A key's versions keep such values, since an older insert may yet arrive and bring the row back. A backup copied the versions as they were.

**Fix.** The backup has a mark in their place. It looks like a cell of a dropped column, so it merges, travels in snapshots and is pruned as the values would have been. If an insert would show it, the node treats its file as damaged, and takes a snapshot.

Our first version only reported damage. Recovery then read the file again, found it sound, and met the same insert for ever.

We considered two other ways. Just dropping the values would leave a restored node with a wrong cell in that case. Refusing to join from such a backup would take the head start from most backups of a busy fleet.

**Tests.** `a_backup_lacks_a_late_update_of_a_deleted_row_and_its_node_gets_that_if_the_row_returns` in `crates/meshrow/tests/node/moving_data.rs`, and `hidden_values_are_withheld_from_every_run_and_chunk_and_all_else_stays` in `crates/tables/src/versions/tests.rs`.
