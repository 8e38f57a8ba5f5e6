# Nodes differ while some are still building an index

**Found by** reading. An independent test, run by a model, found the failure inside a transaction, and another found the bugs of the failed attempt.

**How it showed.** Each node builds an index of a large table in its own time, which took 70 s at 40M rows. Until it had finished, `INDEXED BY` got `bad_sql` there (`42000` in a PostgreSQL transaction), while other nodes answered. A transaction also could not name its own new index.

**Cause.** The index is in the catalog from its decree on, but SQLite cannot use it.

**Fix.** A query, or a statement in an open transaction, that SQLite refuses for want of an index now waits for its own node's builds, within its timeout. A transaction builds its own new indexes once a statement names one. Another write, or a subscription, gets `overloaded`, which names the index.

**Still open, as a delay.** No read waits for a build, so the cure is a faster one. Until it ends, a query without `ORDER BY` meets rows in the new order on the nodes that have finished, and in the old order on the others. So `LIMIT`, `group_concat` and sums of floats can differ too.

## A failed attempt

Commit b0b1c9f5 used two decrees. The first created a large index hidden, with a condition that is always true but that no query implies. The second removed that condition once all live members had built the index. A node that met it unprepared built the index first.

It closed the gap. With 600k rows, and one node paused 83% of the time, the nodes changed order within 14 ms of each other, against 11 s. `CREATE INDEX` took 19.5 s, against 1.7 s. But it caused six bugs:

1. A node that had been cut off applied no peer's write, to any table, until it had built the index. That took 9.5 s and 18.8 s for six indexes on 1.4M rows, against 0.2 s.
2. Such a node that lacked the disk for the index stopped applying for good, since `DROP INDEX` came after the decree that it could not pass.
3. A read with `INDEXED BY` waited for other nodes, though its own had the index: 5.1 s beside one paused node. A node that was cut off refused it for the whole partition.
4. While the index was hidden, a join on its column lost SQLite's automatic index, and went from 0.13 s to a timeout at 10 s. On a node that was cut off, that too lasted for the whole partition.
5. The repeat of a keyed `CREATE INDEX` got an older token than the first reply.
6. A strict transaction's token, taken again after the second decree, covered writes that no other node held.

The last two were slips. The first four follow from the design, and are worse than a difference in an order that the query did not ask for. So we undid it before any release.

## Wait, lag or differ

Suppose that some node uses the index at a position in the history, and another node has yet to build it. That node has three choices:

- **Wait.** It applies writes, but holds the queries that the index could affect. That stops reads for the whole build, even quick ones that another index serves.
- **Lag.** It stays before that position until it has the index. That stops it from applying its peers' writes. The attempt chose this.
- **Differ.** It applies writes and answers, with the old plan. Meshrow chooses this, since no schema change may stop reads or the applying of writes.

A second decree only moves the position. To spare every node the choice, it would have to wait for every member, so that one absent node would keep the index from the whole fleet. The other way out is an order that no plan affects, which means sorting the rows of every query that has no full `ORDER BY`.

We measured that by hand in SQLite 3.40, on 1M rows with an index on `zone`, and did not build it. These are the milliseconds of `SELECT id FROM t WHERE zone > ? LIMIT 1`, the median of three:

| Rows that match | As today | By the index, sorted by key | Scanning in key order |
|---|---|---|---|
| Half | 0.009 | 52 | 0.006 |
| One in 1,000 | 0.005 | 0.16 | 0.3 |
| None | 0.005 | Not run | 53 |

Either plan makes some such query thousands of times slower, for good, to close a gap that lasts for one build.

## Tests

- In the PostgreSQL suite, the module `indexes`.
- In the node suite, `schema_changes::a_statement_that_names_an_unbuilt_index_is_no_mistake`. The two tests after it fail with the attempt.
- In the suite of live queries, `indexes::known_issue_that_a_node_which_still_builds_an_index_meets_rows_in_another_order` shows what is open.
