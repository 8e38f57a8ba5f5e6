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
