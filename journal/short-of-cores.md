# Reads and small writes when cores run short

**In short.** When a node was short of CPU, some reads and small writes took far too long, and two tests failed. We found three causes. All reads shared some locks. The throttle stopped slowing a flood just when peers were furthest behind. And a statement's time limit ran while it was only waiting. Those are mended, but reads in a burst still miss their target. At 40M rows, a new index makes them wait for seconds.

## Two tests that failed when starved

We pinned each to two cores beside 14 to 28 busy loops, on a machine whose load was 100 to 200.

| Test | Cause | Remedy |
|---|---|---|
| `a_flood_is_slowed…` | The origin's [questions](fair-by-cost.md) queue behind its writes. After 5 s without an answer it took the peer for stalled, and flooded on | Only answers can show a stall. Silence counts after 30 s |
| The same, in one of the next six runs | Pings queue there too, so the peer counted as down | A member is kept for twice as long as it was last behind |
| `forks_that_overlap…`, at a statement's time limit | A slow write waits for a compaction, which waits for a peer's fork. Its 30 s ran meanwhile. A staged case gave the same error | The limit starts after that wait |
| The same, at the test's own limit | It needs 25 s of CPU, and got under 5 in 96 s | The tests of large work call a hang after 300 s, not 60 |

The flood test then passed nine starved runs of nine, unchanged. The other was not starved again. A flood still runs unpaced until the first late answer, which took up to 14 s there.

A fixed 30 s for members that seem down would be simpler. But a node that is cut off in an ordinary burst would then slow its heavy clients for that long.

By reading, a second slow write of a few milliseconds could also lose its place, after a second by the clock. It now gets a second of CPU, within ten by the clock.

## What reads waited for

We traced the reading node through a burst and a backfill, with `perf record -e context-switches -g --switch-events`, and then with `-e syscalls:sys_enter_futex --call-graph dwarf`. Each trace has 12 s on a busy machine.

| Wait | Count | Remedy |
|---|---|---|
| SQLite's mutex around its statistics of allocated pages. Each reader frees its cache after each commit | 1,094 | SQLite gets no such mutex |
| SQLite's mutex for read locks, when a reader moves a read mark | 251 | None |
| The pool of connections | 106 | Slots, which nobody waits for |
| The signal to stop, which each request polled | 46 | It is polled only once it is woken |
| The kernel doubles the table of descriptors, as clients open connections after a stall | 9, of about 25 ms | The node grows it before it has threads |

Each lock is held for nanoseconds. But a holder that loses its core keeps it for milliseconds. None of these remedies was timed by itself.

## Results

Commit 1135f29 and this work ran in turn on three seeds. They had 16 quiet AMD EPYC cores and their files in memory, while the other 16 cores loaded the 40M rows below.

```sh
meshrow bench bad-hour --nodes 3 --regions 3 --rows 1M --load-sorted --node-cores 2,3,2 --large-rows 250k --phases calm,burst,backfill --phase-secs 3 --warmup 1 \
  --observe fra,iad,sin --read-nodes 1 --read-rate 20k --digests --keep keep --binary PROGRAM --seed 7341   # and 7342, 7343
```

| Times in ms | Burst: reads' p99 | Their longest | Small writes' p99 lag | Backfill: reads' p99 |
|---|---|---|---|---|
| 1135f29, with 12 threads for clients | 14.5, 13.7, 9.6 | 65, 46, 59 | 191, 152, 220 | 1.9, 1.9, 1.6 |
| The remedies above | 7.7, 6.8, **18.7** | 28, 46, 60 | **450, 254, 281** | 1.5, 2.5, 1.4 |
| And slices of 0.4 ms, not 0.1 | 19.8, 5.9, 6.1 | 69, 30, 26 | 235, 137, 145 | 1.7, 1.5, 1.5 |
| Or four threads that share all connections | 5.0, 13.6, 5.8 | 21, 33, 16 | 128, 124, 163 | 2.3, 1.9, 1.4 |
| **Or six threads** | 5.5, 4.6, **15.5** | 25, 16, 41 | 129, 125, 168 | 1.4, 1.7, 1.3 |

The calm p99 was 0.9 to 1.4 in all. So a node now has two threads for each core, and at least six. We chose that on these same runs, which are few and noisy, and tried no other number of cores.

Removing the locks alone made lag worse. Our reading is that readers which no longer sleep leave the writer less. Each thread that wants a core gets an equal share, so the writer
has one share against twelve. That would also explain the bursts whose p99 lag was 1,400 ms: slower cores took the reading node past saturation, and [one slow member slows nobody](fair-by-cost.md).
On a busy Xeon we got 367 to 1,564 ms in three runs under `perf`, each time with reads' p99 over 100. We staged no single stall, so how a node recovers from one is still unknown.

With no writes, a read took 75, 77 and 74 µs of CPU before, and 72, 73 and 75 after. That is no regression from 0.3.0, which takes [82 to 96 by the same method](bad-hour.md). Its 57 was measured in another way.
The profile is flat. A cache of answers, checked by the pages that each had read, was not built: in a burst those pages change several times a second.

## The longest acknowledgement beside a backfill

We had [suspected the last round](previews.md#results). **That was wrong:** the benchmark's backfill has no row to do again. The writer is held for 70 to 82 ms by 540,000 rows, in two traced runs on a busy disk:

| Step | ms |
|---|---|
| The fork follows the last of the log | 2, 8 |
| It gets its stamp | 20, 9 |
| The log's append | 30, 18 |
| Its sync | 15, 16 |
| Showing the pages | 10, 9 |
| Telling the engine | 5, 10 |

The thread that makes the recipe runs meanwhile, on a node of two cores. That may be why the wait rose with previews, but we have not shown it.

[We tried](../experiments/large-work/early-writeback.patch) to start the log's writeback during the append, and to sync the history's copy in steps. With 2M rows on one disk, the longest acknowledgement was
76, 126 and 49 ms at 1135f29, and 68, **667** and 52 with that. We took it back, and did not trace the 667.

## The bad hour at 40M rows

This is one run, which passed its checks. It had twelve threads for clients, and the early writeback. Three nodes were in one region, with files of 8.3 GB in memory, so neither links nor a disk count. Loading took 248 s.

```sh
meshrow bench bad-hour --nodes 3 --regions 1 --rows 40M --load-sorted --node-cores 2,3,2 --large-rows 1M --gap 300k --phase-secs 5 \
  --observe n1,n0,n2 --read-nodes 1 --read-rate 20k --digests --settle 200 --seed 7340
```

| Times in ms | Small writes' p99 lag | Longest acknowledgement | Longest excess | Reads' p99 | Their longest | Copies match, s |
|---|---|---|---|---|---|---|
| Target | 250 | 150 | 150 | 2 | 50 | |
| Calm | 7 | 5 | 11 | 1.0 | 4 | |
| Burst | 147 | 145 | 155 | **9.6** | 36 | 0.1 |
| Update of 1M rows | 99 | 96 | **209** | **4.8** | **96** | 4.5 |
| Delete of 1M rows | 77 | 78 | 136 | **4.1** | 26 | 6.0 |
| Index on 12M rows | 76 | 95 | 119 | **554** | **670** | 14.6 |
| Retries, just after it | **2,791** | 838 | 3,007 | **2,724** | **2,776** | 3.0 |
| A node dies in a burst | **8,722** | 352 | 8,787 | **3,630** | **3,702** | 8.2 |
| Split | 2,739 | 47 | 2,942 | **3.0** | 28 | 3.0 |

Memory reached **406 MB**, against a target of 256.

**From the index on, the reading node was overloaded for about 25 s.** The likely cause is the WAL. A new index goes through it whole, and each lookup of a page searches one table for every 4,096 frames that
the file lacks. In a smaller run, an index of 1 GB left 600,000 such frames, none of which counted as copied four seconds later. With only 30,000, that search was already 12% of the reads' CPU. So reads then
want more cores than there are, and leave little to the checkpoint that would cure it. We have no profile of that moment itself.
`known_issue_that_a_new_index_makes_the_wal_as_long_as_itself` shows the long WAL, but not the slow reads.

## The second paths stay

| Path | Why |
|---|---|
| Private views | [A still takes 35 to 80 ms](waits.md#private-views), and a block opens a view for a statement of microseconds |
| The direct install | It writes each page once. Through the WAL a whole file would be written twice, and searched as above |
| The HTTP shortcut | It [saves about 9 µs a read](quick-reads.md#two-paths-for-http), and CPU is what the reading node lacks |

## What to do next

1. **Keep a new index out of the WAL.** Its pages lie past the end of the database, where the direct install already writes straight into the file. The live file must be kept from growing into them meanwhile.
   Until then, a checkpoint that copies a long WAL in parts would shorten the search as it goes.
2. Write a large transaction's segment of the log ahead, which is about half of the writer's pause.
3. A million rows are no quicker than in [Previews](previews.md#what-is-left), and the profile is still flat. The query and the merge must overlap.
