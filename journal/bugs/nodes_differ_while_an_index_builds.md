# Nodes differed while some were still building an index

**Found by** reading. An independent test, run by a model, found the failure inside a transaction.

**How it showed.** Each node builds an index of a large table in its own time, which took 70 s at 40M rows. A query without `ORDER BY` met rows in the new order on the nodes that had finished, and in the old order on the others. So `LIMIT`, `group_concat` and sums of floats differed too. `INDEXED BY` failed as a mistake until the build ended. In a PostgreSQL transaction it also failed for the transaction's own new index.

**Cause.** A node used an index as soon as it had built it. Each node also judged for itself whether the table was large.

**Fix.** From format 5 on, the indexes in use follow from the decrees alone.

- The origin judges the table's size, and writes its verdict into the change.
- A large index is created hidden. It has a condition that is always true, but that no query implies, so SQLite maintains it and never uses it. That holds for programs that read the file too.
- The origin asks the live members whether they have built it, and then proposes a second change that removes the condition. Voters do the same, in case the origin dies.
- A node that meets that change without the index builds it first. So a wrong guess about who is live costs only time.

A query, or a statement in a transaction, waits for an index that it names. A transaction builds its own new indexes once a statement names one.

**Rejected.** Making queries wait on the nodes that still build would stop quick reads that another index serves today.

**Cost.** The index comes into use when the slowest live node has it, and not at all while a live node cannot build it. A silent member that is not yet known to be dead adds 5 s. A node that was away during the build stays behind for the length of its own build. The schema's version rises by two, and `if_version` accepts either. Until the fleet has format 5, nodes behave as 0.4.0 does.

**Tests.** The module `indexes`, in the suite of live queries and in the PostgreSQL suite. In the node suite, `schema_changes::a_statement_that_names_an_unbuilt_index_is_no_mistake` and the test after it.
