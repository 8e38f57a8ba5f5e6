# One-row writes, and gathering a stream of them

**In short.** One-row writes had become slower than in 0.3.0, mostly because SQLite compiled one lookup again at every use. We fixed that. A busy node also now gathers writes for 2 ms before it commits, which saves a quarter of their CPU and adds under 1 ms to the median acknowledgement. The targets for these writes were still missed.

## The problem

[One-row writes seemed to have become slower](commit-cost.md#changes) since 0.3.0: 22,000 a second against 49,000. An own row cost 57 to 65 µs at 20,000 rows a second, where the target is 25.
A lone client reached 0.6 times PostgreSQL's rate.

`experiments/client-writes/shapes` now times fifteen shapes of write through both ports, with several programs taking turns. With 128 clients the writer took 25 to 45 µs for a write over HTTP, and 0.3.0's took 17 to 33.

## The regression

We had blamed the path through SQL. But the path by key was as slow, and inserts suffered least. An update must find its row's insert, and the test's rows came from one large statement, whose versions now go [straight into a run](large-work.md#the-stamp).

| Cause | Share of the writer | Remedy |
|---|---|---|
| **SQLite compiled the lookup in that run again at each use.** 3.55 does so when a parameter that it compares is 0 or 1, and the first run's id is 1 | 17 to 21% | `run = +?` |
| Each lookup dated a whole block | 7 to 10% | It dates one entry |
| A lookup between direct edits was a transaction of SQLite's | 9% | The page editor reads the block |
| An idempotency key was looked up and saved through SQL, which emptied SQLite's cache each time | 43% of such a write | The editor does both, unless SQLite has the pages |
| A statement without parameters was compiled each time, as in 0.3.0, but now with history's columns | 39% of such a write | Its literals become parameters, and it goes by key |

The first two together took an update from 33 µs to 20. A client's own `WHERE flag = ?` can be compiled again in the same way. SQLite's switch against that also stops parameters from choosing partial indexes, so we left it.

## Gathering

[The patch](commit-cost.md#not-built-or-not-kept) is now built in. Once about 2,000 writes a second come from clients that do not wait for each other, a commit begins every 2 ms.
We switched it in one build on a quiet 32-core EPYC, three times in turn. One two-core node of three, with 1M rows on disk, took 20,000 rows a second.

| | Without | With |
|---|---|---|
| CPU for a row, µs | 59, 58, 53 | 44, 44, 39 |
| Acknowledged, p50, ms | 1.5, 1.3, 1.1 | **2.1, 1.7, 2.1** |
| The same, p99 | 7.0, 5.9, 5.7 | 6.2, 6.1, 6.4 |
| Excess, p50 | 4.5, 4.3, 3.9 | 4.1, 4.1, 4.1 |
| The same, p99 | 11.6, 11.3, 9.0 | 10.0, 9.5, 11.6 |

Lag does not grow, since peers are sent a batch only every 2 ms anyway. The price is in the acknowledgement, and a client that waits for each reply pays it too while such a stream runs beside it.

## A lone client

| On its path | PostgreSQL | Meshrow |
|---|---|---|
| Threads woken, besides the client | 1 | 3: the connection's, the writer, and the connection's again. The engine is woken before the reply too |
| Syncs | 1 | 1 |
| A write in all, µs | 340 to 390 | 530 to 690 before these changes |

So the floor is PostgreSQL's time, less the little that it works, and each further sleep must go to reach it. These are thousands of prepared updates a second, switched in one build on that machine.
Each is the median of three runs of a second, or of six with one client. Runs differ by up to 15% each way.

| Variant | 1 client | 4 | 16 | 128 | CPU with one client, µs |
|---|---|---|---|---|---|
| PostgreSQL 15 | 2.78 | 7.3 | 20.9 | 61 | |
| Without gathering | 1.67 | 6.4 | 18.9 | 46 | 430 |
| With it | 1.70 | 6.2 | 18.8 | 48 | 430 |
| And the log is sent to the disk before the writer's notes and pages are written | 1.78 | 6.4 | 19.5 | 46 | 440 |
| Instead, the writer stays awake for the next write | 2.04 | 6.3 | 18.9 | 38 | 500 |
| **Both** | 1.91 | 6.3 | 19.2 | 45 | 510 |
| Both, and the connection's thread polls for the reply | 1.98 | 7.1 | 21.9 | 44 | 830 |

As built, the writer stays awake only after eight lone writes in a row, and only on four cores or more. Polling is `experiments/client-writes/poll.patch`: it spends a core during every sync.

## The result

0.3.0, 93108e88 and the code with all these changes took turns on a 32-core EPYC, three times. Its host was busy during the first turn. The last program also has [quicker descents](signposts.md), which we did not time apart.
Nor did we time some smaller changes by themselves: fewer copies of a write's outcome, shared settings, and more idle workspaces for blocks.

These are thousands of writes a second from 128 clients, on 250,000 rows with uneven keys: the median of three runs of a second, and their range.

| Shape | 0.3.0 | Before | After |
|---|---|---|---|
| HTTP, by key | 34 (29 to 37) | 21 (17 to 25) | 34 (32 to 39) |
| With literals | 29 (15 to 31) | 22 (20 to 24) | 40 (33 to 45) |
| With an idempotency key | 27 (21 to 28) | 23 (19 to 25) | 27 (24 to 30) |
| With a function, so through SQL | 37 (31 to 44) | 23 (19 to 25) | **31 (21 to 36)** |
| That, with an idempotency key | 22 (19 to 26) | 20 (15 to 24) | 23 (17 to 23) |
| An insert whose default is the time | 41 (33 to 45) | 36 (26 to 37) | **35 (35 to 39)** |
| PostgreSQL port, with `RETURNING` | 33 (28 to 37) | 33 (25 to 34) | 33 (26 to 35) |
| `BEGIN`, an insert and `COMMIT` | 19 (16 to 20) | 18 (12 to 21) | 18 (16 to 21) |

**Writes through SQL are still up to a sixth slower than in 0.3.0 at the median,** though the whole node takes no more CPU for them over HTTP. A block takes about 320 µs of CPU, and took 520.

| | Before | After | Target |
|---|---|---|---|
| CPU for a row at 20,000 a second, on two cores and 1M rows, µs | 64, 58, 58 | 48, 42, 43 | 25 |
| Thousands of rows a second, of 130 offered for 2 s, on four cores | 37, 53, 61 | 55, 67, 66 | 100 |
| One-row writes against PostgreSQL's: 1 client, six runs | 0.57 to 0.72 | 0.72 to 0.85 | 1 |
| 16 clients | 0.97, 0.96, 0.98 | 1.09, 1.02, 1.02 | 2 |
| 128 clients | 0.72, 0.57, 0.75 | 0.77, 0.67, 0.81 | 2 |

**Every target is still missed.**

## What is left

1. Sixteen clients still take turns at the sync in two groups, and the writer is idle meanwhile. Twice PostgreSQL's rate needs the next batch to run while the last one is synced, so the pager must hold a commit that is finished and not yet shown.
2. The connection's thread could run a lone write's batch itself, which would spare both wake-ups. We did not build that, since a stalled disk would then hold up its cancellations and its other clients.
3. A write through SQL copies each page twice more than in 0.3.0, and still looks into a run through SQL, which takes it about a sixth of its time after a large load. `RETURNING`, defaults that read the clock and the statements of a block [now go by key](expressions-by-key.md).
4. Flat out, the workload's own row is a third lookups, a fifth edits and under a tenth recording on the writer. Its client threads spend a quarter in the kernel and a fifth on JSON. No single part would reach the target.
