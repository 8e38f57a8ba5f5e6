# The rates of real nodes, and second runs that wait

**In short.** A node's own rows now reach 100,000 to 130,000 a second on four cores, where they reached 97,000, and 0.5.0 about 70,000. Every target for four and eight cores is still missed. Real nodes also showed two faults that no run of the store alone could: a sound link was judged full, and the benchmark's run for peers' rows measured a feeder.

## How it was measured

[`experiments/rate/run`](../experiments/rate/run) offers real nodes the edge host's workload for 6 s, on 4M rows **in memory**. It counts the rows that the first node applies, and each thread's time. The programs took turns on an idle 32-core EPYC. The same program's cost for a row differs by up to a quarter between runs there.

## Where we began

One run each, built without LTO, and offered more than they could take.

| Thousands of rows a second | 0.5.0 | a3abdb46 |
|---|---|---|
| Own rows, on 2, 4 and 8 cores | 69, 69, 52 | 54, 90, 66 |
| Half of each, on 2 and 4 | 77, 100 | 75, 111 |

| Three runs each | 0.5.0 | a3abdb46 |
|---|---|---|
| CPU for a peer's row in calm, with its observer, µs | 56, 72, 64 | 40, 56, 45 |
| p99 lag then, where the farthest feeder is about 110 ms away | 118, 123, 118 | 117, 119, 117 |
| One-row writes against PostgreSQL's: 1 client | 0.41, 0.53, 0.59 | 0.61, 0.59, 0.59 |
| 16 clients | 0.60, 0.53, 0.78 | 0.70, 0.66, 0.67 |
| 128 clients | 0.54, 0.56, 0.86 | 0.64, 0.58, 0.64 |

So the loss against PostgreSQL that [Evaluation](evaluation.md#the-result) reported is gone, and calm is no worse.

## Why evaluations fail

**They are true conflicts.** The hottest service gets 7% of the health reports and 7% of the deploys. A report finds its service through a route, and a deploy repoints that route. With 2,000 rows in flight, the four hottest services have nearly always been deployed since an evaluation's commit. By Zipf's law that outdates a fifth of the rows, and so up to half of the transactions. We computed this, and did not count reasons.

So the share cannot be lowered, and a second run must be cheap. In a profile, second runs took 58% of the writer: 28 to read and evaluate, and 24 to merge one transaction at a time.

| Option | Verdict |
|---|---|
| Evaluate again on the client's thread | It would meet the next deploy |
| Evaluate in the lanes, on the writer's own pages | About 120,000 rows a second on four cores, estimated, since clients' threads take the lanes' cores. Not built |
| Run again only the statements that failed | Effects are encoded against their neighbours, so each would be encoded again anyway. It saves about a twentieth of the writer over the next option, estimated. Not built |
| **Read through the waiting rows, reuse what the first run saw, and wait too** | Built |

## The design

- Each waiting change leaves an *image*: some cells, a whole row, or no row. A read lays a key's images over its page, newest first. A second run leaves whole rows, so a hot row's chain stays short. Past 64 images the rows are merged instead.
- Inserts are also listed under each shorter prefix of their keys, for statements that name only that.
- An evaluation keeps the short rows that it found, and the keys that it missed. A second run takes those that have not changed, and reads no page for them.
- An insert or delete must say which delete it knew of. The versions lack the waiting ones, so each such key's life is kept beside them. A transaction that inserts a row and then updates it may now wait as well.
- The schedule no longer has a queue of second runs.

Two smaller changes came with it. Clients' threads keep [signposts](signposts.md), and trust one while its page has not changed since their last review. And a lot of peers' rows is three times as long with three lanes, and five times with seven.

## The result

0b78eecd and the same with these changes, with LTO. Each turn offered a higher rate. Figures are thousands of rows a second, and **ceilings**: nearly all of these runs were overloaded.

| | Cores | Offered | Before | After | Target |
|---|---|---|---|---|---|
| Own rows | 2 | 65, 75, 90 | 64, 71, 70 | 63, 62, 69 | 75 |
| | 4 | 100, 120, 150 | 96, 98, 98 | 102, 103, 129 | 140 |
| | 8 | 120, 150, 190 | 104, 104, 112 | 119, 110, 130 | 250 |
| Half of each | 2 | 90, 105, 120 | 81, 80, 118 | 91, 93, 106 | 110 |
| | 4 | 140, 170, 210 | 97, 132, 127 | 112, 147, 149 | 200 |

Two cores run none of the new code, so their rows show the noise.

| µs for an own row, on four cores | Before | After |
|---|---|---|
| Writer | 10.3, 10.1, 9.9 | 9.2, 9.2, 7.1 |
| Clients' threads | 16.4, 18.0, 17.6 | 17.2, 17.6, 14.5 |
| Lanes | 1.4, 1.3, 1.2 | 2.3, 2.6, 1.7 |
| The whole node | 32, 33, 33 | 33, 33, 27 |

**What each gains by itself** is known only from profiles on a busy machine. Second runs that wait took the writer from 17.9 µs to 16.4, and from 15.4 to 12.6. With signposts, lookups fell from 35% of the clients' threads to 31, which about pays for keeping the rows that they saw. We had expected twice that.

**The roofline is the node's whole CPU.** At 27 to 33 µs, four cores allow 120,000 to 148,000 rows a second. Of that, HTTP and JSON take 8, evaluation 9, the writer 8, and lanes, checkpoints and the engine 6.

## What real nodes showed

**A sound link stopped pushing.** In about four runs of ten, lag went from 60 ms to 2.5 s some four seconds in, even at 20,000 rows a second, while acknowledgements stayed prompt.

1. We blamed the pace of heavy clients. But that needs two peers, and the fleet had one.
2. We blamed a lost answer in the bulk lane, whose limit is four seconds. A breakpoint there was never reached.
3. The same runs reported 200 to 400 batches missing, on a link that loses none. A link counts as losing until 32 more numbered batches have gone, and a busy origin's batches then go by TCP, without numbers. So the verdict stood, and after three seconds the origin was left to pulls.

**The run for peers' rows measured one feeder.** The workload gives its busiest node half of the writes, so no fleet passed twice a node's own rate: 142,000 to 172,000, with the measured node's writer 72 to 76% busy. `--write-evenly` now deals them out. A search also gives the disk to the measured node alone.

## What failed

Longer lots first took in a transaction of 20,000 short rows, which must be prepared apart. Two of `disk`'s tests caught that. One transaction must now fit the old length by itself.

## Tests

`second_runs_see_the_rows_that_wait_and_leave_the_versions_that_sql_does` runs long batches on nine keys with 0, 1 and 7 lanes. It compares results, effects, old values, rows and versions with a twin that uses only SQL, and results and rows with plain SQLite. `evaluations_find_their_rows_while_inner_pages_split_and_join` is for the signposts. Five new planted bugs name them.

## Next

1. HTTP and JSON take 36 µs for a transaction, and allocate for each statement and value. Parse into one arena.
2. The writer reads each row's versions for the log, and the lanes read them again: about a tenth of the writer.
3. A third of the writer's time for a peer's row is serial: the queue of versions 10%, checkpoints' ends 7, frames' headers 5 and the log 5. The queue's index could be a task of the lanes.
4. A bulk edit of 5,000 rows holds the origin's writer for 50 to 100 ms, and the peer's after it. That alone makes the p99 of these runs about 170 ms.
