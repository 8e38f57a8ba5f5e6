# Live queries that are right for any SELECT

## The problem

Proxies want to keep a query's result in memory and hear of its changes. Corrosion rewrites the query to run for changed
keys, and is known to go wrong for the null side of a left join, for tables read only in subqueries, and for aggregates. It
gathers changes for 600 ms and marks no transactions. We must be right for every `SELECT`, show only whole transactions,
and serve 1,000 keyed subscriptions and one on a 1.8M-row table at 6,000 row changes a second, within 20 ms.

## Options

Only the last was built as a whole. [A later entry](incremental-subscriptions.md) widens it to views, subqueries and totals. The first is inside it, as its fallback.

| Option | Verdict |
|---|---|
| Run the query again and compare, whenever one of its tables changes | Always right. But the 1.8M-row subscription takes about 9 s a run, and 1,000 keyed joins at about 28 µs each take 28 ms a commit, before any comparing. |
| Our own incremental operators | A second SQL engine, which must match SQLite's affinities, collations and functions exactly. |
| Take deltas from the old and the new snapshot, with no stored result | Some read would always be open, so the write-ahead log could never start over. |
| Record the pages that a query reads, and rerun it when one is written | Right for any query with no parsing. It needs hooks inside SQLite's page cache, and does nothing for the large result. |
| **Rerun and compare, with analysis that only rules work out** | Chosen. |

The query's own text always produces the rows, so a mistake in the analysis can only be a missed change, and whatever it
does not recognise falls back to the first option. It has two narrowings, both from the query's plain equalities:

- **Keyed.** If the equalities pin every table to a few rows, the result depends on those rows alone. An index from keys and
  column values to subscriptions finds those that a change reaches, so the cost does not grow with their number. This is
  indifferent to what the query does with the rows, so aggregates and outer joins come free.
- **Anchored.** If each result row comes from one row of one table, only the anchors that a change reaches are run again. A
  changed row is followed back to its anchors through the join's columns, and never through the result. That is why a row
  that a left join's filter had removed comes back.

## Knowing what a snapshot holds

Subscriptions run on reader connections, so the writer never waits for them. A reader's snapshot can then hold a commit that
it has not heard of yet, and rereading only the keys that it knows would show half of a transaction. The store therefore
brackets each commit, and a follower retakes its snapshot until no commit overlapped the taking. The hook is in
`Database::commit`, which every change passes through; a snapshot install or a mend says that anything may have changed.

## Fairness

Light subscriptions share one thread, and one that needs over 5 ms gets its own. The budget is the thread's CPU time:
with wall time, a busy machine would make all 1,000 look heavy at once. A large result is kept in a temporary file.

## Memory, and the time to begin

That file was a SQLite table at first, and a lookup and an insert for each row were most of the time that a subscription to
1.8M rows took to begin: 10.9 s until its client had parsed the last row. Rows mostly come in key order, so the file is now
sorted blocks of 8 KiB with one of them open, and the same took 6.5 s on the same busy machine. The node's part is 1.9 s. The
1,000 keyed subscriptions beside it were never the cause: they are ready in 0.3 s.

Each subscription could keep 256 KiB of changes for resuming, so a thousand busy ones would in time pass the memory target
by themselves. They now share 32 MiB. Equal shares would make a large subscription start over at its first hiccup, so each
gets the same fraction of what it wants. The 268 MiB that we had seen came from runs too short to fill those logs. Most of its
fall came with the store's new versions and allocator.

## Resuming

Subscriptions do not survive a restart. To persist them would put a second synced write behind every change, and a client
needs the "start over" path anyway. The trap is that a client may resume by its query's text, after a restart, when someone
else has recreated the subscription and its ids have caught up. So ids start at a random number below 2^52.

## How we know

The property test draws queries of up to three tables, with every kind of join, mixed affinities and collations, subqueries,
windows and compounds, and random writes on three databases delivered in any order. 3,000 seeds, which is 75,000 queries and
1,015,000 boundaries, found no difference. Eleven faults were then planted, one at a time. Its 40 default seeds caught ten:

| Planted fault | First seed to fail |
|---|---|
| A left join's condition narrows the tables on its left | 9 |
| A constant's affinity is ignored; a join's affinity and collation are | 1; 5 |
| `AND` splits a condition across `OR`; `BETWEEN`; `CASE` | 1; 10; 5 |
| Rows that already match are not watched | 0 |
| A table that cannot be followed to the anchor is ignored | 0 |
| Values are watched case-sensitively | 9 |
| Views are not looked into | 2 |
| A snapshot's last commits are taken in the next round | missed |

The last is a race that its pace rarely reaches. A test of 3,000 transfers against a running subscription was added, and
catches it.
