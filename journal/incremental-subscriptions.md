# Subscriptions that cost what changed

## The problem

With HAProxy fed by subscriptions, a view or `NOT EXISTS` over 1.15M routes took up to 38 s to show one change, since only flat joins were
followed row by row. Each rerun wrote 1.7 GB for a query of 0.2 s, and idle boundaries made the stream look current meanwhile. An unrelated
`CREATE TABLE` paused a join for 10 s. 500 light subscriptions delayed a one-row subscription by 300 to 460 ms. The targets are 3 ms by key and 20 ms
over 1M rows, at p99.

The roofline: a changed row needs one lookup back to its anchors, one run of the query for each, and one block of the kept result, some 10 to 20 µs.
A commit of 150 rows is therefore 2 to 3 ms of work for a subscription that every row reaches, and a bulk edit of 5,000 rows is 50 to 100 ms.

## Options

Only the chosen ones were built. The others were ruled out by reasoning, and have no figures.

| Question | Ruled out | Chosen |
|---|---|---|
| Views and subqueries | Flattening them ourselves, which must get every affinity and collation right. Shadowing the anchor's table with a `WITH`, which needs no parser, but makes a full run one statement for each row of the table however selective the query is. | Write the view out in place, with the row's identity as one more column. A SQL function makes it, so any key at any depth is one blob. SQLite still flattens. |
| A row's old values, for a join outside its key | The writer reads them: a lookup on the main path for everybody. An older snapshot: the write-ahead log could never start over. | A memo of those columns by key, kept by the subscription that needs it |
| `UNION ALL` | One statement with padded key columns | One *part* for each arm, also under joins. The other arms of an inner compound stay, with `WHERE 0`, because they have a say in affinities. |
| Totals | Only recomputing the group, which is 1.8M rows for `count(*)` | Keep the plain query under the total, and adjust sums by its differences. Groups by a key's first column, and other aggregates, are recomputed instead. |
| Sums of reals | A running `f64`, which is wrong for good once 1e25 has come and gone | An exact expansion, rounded once |
| `min` and `max` | Every value in a sorted file: a random write for each row | 16,384 candidates among the groups, refilled from the kept rows when they run out |
| The parser | `sqlparser`. Its printed SQL would have to mean just what the user's did, in all of SQLite's dialect. | The existing lexer. Expressions pass through as text, and a rewrite that SQLite does not compile is dropped. |
| Whether it is incremental | Our own guess at the indexes | `EXPLAIN QUERY PLAN` of the statements that a change runs: no scan, no automatic index |

**Reruns** wrote so much because each kept row held the number of the last run that had seen it, under a hashed identity: one 8 KiB block was read
and written for each row. The rows that a run has seen are now a bitmap in memory, so an unchanged row writes nothing. Identities start with the row's
first bytes, and rows are compared in sorted batches of 4 MiB.

**Fairness.** A shared lane serves first those that have taken least of late, and looks for newer commits after 1 ms. Those that take under 0.3 ms have a
lane to themselves, so they never wait for a 5 ms run. At first, a subscription that lost its turn ran in full at its next. That would turn a hundred
follows of 30 µs into a hundred reruns of milliseconds, so it now keeps the changes.

**Tokens** are added as a boundary is sent, and not kept with it: at 3.6 KB they would be most of the log. Such a token may cover more than the
stream has shown. That is safe for `after=`, but useless for "has my stream passed this write", which therefore asks the node for a change id.

**Behind** is a field of the boundary. A new kind of line would have broken clients, and silence would have made them reconnect.

## Wrong guesses

- We preferred an anchor whose hops had indexes. But both sides of a join need one whichever is the anchor, and dropping an index then changed every
  row's identity and sent the whole result again.
- We took a compound's column to compare one way. If one arm is `INTEGER` and another `TEXT`, SQLite's answer depends on whether it pushes a
  condition down, and the rewritten query differed from a fresh one (seed 511). Such a query now runs as it was written.
- The benchmark first showed the anti-join at up to 10 s. Those were marks on failing services, which rightly showed only when they recovered.

## How we know

A second property test draws views in views, correlated subqueries, `IN`, unions, totals, `WITH` and `json_each`. Its first sweep, about 28,000 queries
and 115,000 boundaries, found the one difference above. Eight faults were planted, one at a time:

| Planted fault | First seed to fail |
|---|---|
| A row's old links are forgotten | 1 |
| `NOT IN` ignores `NULL` | 1 |
| Equalities pass through `LIMIT` and totals | 0 |
| A `UNION ALL` under a left join is cut into parts | 0 |
| Groups are anchored in the optional side of a left join | 19 |
| A subscription that loses its turn forgets the changes | 0 |
| Totals ignore the collation; a subquery's conditions are taken for the outer query's | missed, and now written out as a test |

[The record of past runs](past-runs.md#live-queries) has the figures. The changes were measured together, and not one by one. While the writer still
committed in batches of about 150 rows, the keyed p99 was 2.9 to 4.3 ms, and a join's reached 61 ms in a run with bulk edits. With 250 commits a second, the
same work comes in smaller pieces, and the keyed p99 halved. After the fix, 600 more seeds (36,000 queries, 146,000 boundaries) found no difference.

Heavy subscriptions' files and refused subscriptions' idle connections together used up the descriptors for clients' sockets. Capping the first was not
enough, so a refusal now closes its connection.

## A second reading

**The run with a p99 of 32 ms** met a bulk edit of 5,000 routes, which comes about once a minute. A subscription needs 12 to 23 µs for each of those rows. The probes that had waited
for the writer behind the edit then show together, so one edit in 20 s is enough to set the p99. With an edit in every run, a join that reads the edited column had 106 ms on quiet cores.

Most subscriptions do not read that column. An update is now dropped as its commit is decoded, unless it assigns a column that some query of the lane names. The same join without
the column had 2.6 ms in that run. Names come from the lexer, since SQLite's authorizer misses `USING`. Indexed columns count as read, because they decide which rows a `LIMIT` meets first.

**Wake-ups.** Every lane woke at every commit. The feed now wakes only the lanes that wait for one of the commit's tables. The writer decodes the commit for that, if it is under 256 KiB and some lane sleeps.
We did not measure this change by itself.

**The members table** made a join run in full whenever any member changed, while the reply called it incremental. It is now an ordinary table to the planner. Each lane pins one version of its
rows for a round, since a memo made from one version and a result from another would never be put right.

Two further quiet runs were void, because the script started the load before the subscriptions. They showed that an anti-join can take 37 to 47 s to begin while writes go on, against 12 s
without. The write-ahead log grows by about 19 MB a second meanwhile, and a read is stopped at 1 GiB.

After these changes, 300 more seeds (25,500 queries, 179,000 boundaries) found no difference from a fresh query.

## What to try next

- A bulk edit takes 12 to 20 µs a row on one thread, and the probes behind it wait. Blocks are searched from their start and copied whole.
- A keyed subscription looks up its marks again at each run. A change to a table that it reaches only by key, and that leads nowhere, cannot move them.
- A first run under load took 15 s for a query of 8 s, a quarter of it in SQLite's search of a write-ahead log that the run itself kept long. It could run in pieces, by ranges of the anchor.
- A condition on the clock runs the query every second. An index on the compared column could give just the rows that crossed it.
- `ORDER BY … LIMIT` over many rows could keep the plain query under it, as totals do.
- A new listener to an ordered subscription runs the query, and the other listeners wait.

## Appendix: the rules in detail

The manual gives the ordinary case. These are the exact rules and limits, as of commit 93108e8.

### What a subscription costs

The result is right in every case. A subscription is *incremental* if a write costs only the work on the rows that it reaches. The reply's
header `meshrow-incremental` is `true` or `false`. With `incremental=true`, a stream also ends if it ceases to be so, as when an index is dropped.

| Query | After a write |
|---|---|
| `=` or `IN` pins each table to at most 256 rows, such as `WHERE hostname = ?` and joins from there. Any aggregate, `DISTINCT` and `LIMIT` are fine. | It runs again only if one of those rows changed, or another row came to match |
| Inner and left joins, `[NOT] EXISTS`, `[NOT] IN (SELECT …)` and other subqueries that equalities link to their row; views, `WITH` and `UNION ALL` of those | Only the rows that the write reaches are computed again. The columns on both sides of each equality need an index, or the start of a key. |
| `count`, `sum`, `total`, `avg`, `min`, `max` or `DISTINCT` over such a query, with or without `GROUP BY`, `HAVING` and `FILTER`, up to about 40,000 groups | The totals are adjusted by the rows that changed |
| Other aggregates, or more groups, with `GROUP BY` on indexed columns, if their order is certain (see below) | The groups that the write reaches are computed again |
| Anything else: `LIMIT` or windows over many rows, right and full joins, `UNION`, `INTERSECT`, `EXCEPT`, recursion | Not incremental. It runs again whenever one of its tables changes. |
| One that reads the clock or `random()` | Not incremental. It also runs again every second. |

- An equality counts if SQLite compares its two sides without converting either, under one collation. `NOT IN` also needs `NOT NULL` on both.
  The arms of a `UNION ALL` in a view or in `FROM` must agree in their columns' affinities.
- Totals are adjusted only if they group and compare under `BINARY`, and sum only numbers. A sum of reals must not depend on the order of its rows,
  as it can if they lie some fifteen powers of ten apart. A grouped column may stand in any term of `HAVING`, or any result column, that has no aggregate in it.
- Some values depend on the order in which SQLite meets rows: `group_concat`, `json_group_array`, a sum that is computed again, a bare column beside an aggregate, and the choice among equal values such as
  `'a'` and `'A'` under `NOCASE`. A query with those is incremental only if SQLite reads one group by the same indexes as it reads them all. Otherwise it runs as it was written.
- A query is not incremental if SQLite would seek a constant, as in `status = 'up'`, and not the column that links a table. An index on both columns mends that.
- If an expression fails on a row that the whole query never reads, the subscription goes on, runs the query as it was written, and ceases to be incremental.
- A query runs again in full after a snapshot install, and after a change to the schema of its own tables, views or indexes.
- An update that assigns only columns which the query does not name costs it almost nothing. Columns in an index count as named, and `*` names them all.
- `meshrow_members` is followed like any table, so the column that joins it needs an index.

Light subscriptions share two threads, on which those that have taken least of late go first. One whose full run takes over 5 ms of CPU is
*heavy*, as is one that handles a value of over 1 MiB, or less if its text is over 1 KiB. It gets a thread of its own, and after a full run it rests for twice as long as that took. A result over 2 MiB is kept in a
temporary file in the data directory. So are the rows under a total (twice, for `min` or `max` in many groups), and the values by which a table is joined outside its key.

| Limit | Value | Past it |
|---|---|---|
| Subscriptions on a node | 10,000 | 429 |
| Heavy subscriptions, and the memory and disk of all | The node's budgets | 429, which closes an HTTP/1 connection, or the stream ends |
| A stream's statements with their parameters | 256 KiB | 413 |
| One run of the query | 60 s of CPU | 408 |
| A result, or the changes between two boundaries | 4 GiB | 413 |
