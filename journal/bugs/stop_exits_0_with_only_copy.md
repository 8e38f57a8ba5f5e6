# A stop exited with 0 while it held the only copy of a migration

**Found by** an independent test of membership and voting, run by a model.

**How it showed.** A sole voter that was cut off confirmed a transaction with DDL and a row, and then stopped with 0. So did a node with stranded writes.

**Cause.** The hand-over looked only at transactions with rows of their own, and a migration travels in a decree.

**Fix.** A stopping node [owes its schema too](stop_exits_0_with_last_copy.md). One that keeps stranded writes, or damaged files that it could not read in full, exits with 1 and says so.

**Tests.** `stopping::the_last_holder_of_a_schema_change_says_so` and `stopping::a_node_with_stranded_writes_cannot_be_spared…`. Both fail on the release before.
