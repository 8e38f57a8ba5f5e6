# Nodes differ while some are still building an index

**Found by** reading.

**How it showed.** Each node builds an index of a large table in its own time, which took 70 s at 40M rows. Until it had finished, `INDEXED BY` got `bad_sql` there, while other nodes answered.

**Cause.** The index is in the catalog from its decree on, but SQLite cannot use it.

**Fix.** A query that SQLite refuses for want of an index now waits for the builds in progress, within its timeout. A write, a subscription or a statement in a transaction gets `overloaded`, which names the index, so that it holds up nothing.

**Still open.** A query without `ORDER BY` meets rows in the new order on the nodes that have finished, and in the old order on the others. Making every such query wait would stop reads for the whole build. A fix needs two decrees: each node builds the index but hides it from queries, and a second decree shows it once all live nodes are done. We have not tried that.

**Tests.** `schema_changes::a_statement_that_names_an_unbuilt_index_is_no_mistake`, in the node suite. `indexes::known_issue_that_a_node_which_still_builds_an_index_meets_rows_in_another_order`, in the suite of live queries, shows what is open.

**Also open.** Inside a PostgreSQL transaction, `INDEXED BY` still gets `42000` during the build. An independent test showed that, and the suite has no test of it.
