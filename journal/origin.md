# What a node's own writes cost

## The roofline

A request of the workload changes about 5 rows. The floor for each row, with SQLite and the kernel's TCP:

| Part | µs a row | From |
|---|---|---|
| Reading a request and writing its reply | 1.1 to 2.8 | A bare epoll loop in C with 1,400 bytes in and 400 out took 5.3 to 6.4 µs a request on 64 connections, and 7.7 to 13.9 on one |
| HTTP and JSON | 0.7 | Estimated: 350 bytes at 500 MB/s |
| Bare SQLite with a WAL and no syncs | 8.6 to 10.6 | Measured earlier, at 4M rows |
| Capture and versions | 2.7 | The profile of 83c2cea |
| Commits, at 200 a second and 29,000 rows | 0.7 | 100 µs each |
| Sending to two peers | 0.5 | Estimated |
| **In all** | **14 to 18** | |

So the target of 20 µs allows no wake-up for each request, and no commit for each few. Both still happen.

## The profile

One origin among three, 200,000 rows, 20,000 row changes a second over HTTP, on a loaded machine: 46 to 63 µs a row.
The writer had 48% and the client threads 43%, of which 17 points were the kernel. Allocation had over 9%, and page checksums with their reads 5.5%.

## Changes

| Change | Cause | Gain by itself |
|---|---|---|
| A thread reuses the small blocks that it freed last (`store/memory/recent.rs`) | 88% of `mi_wmalloc_small` was one load: the next free block. mimalloc goes through a whole page before it reuses one, so each allocation missed the cache | 52.5 to 46.9 and 63.2 to 54.8 µs a row, in two pairs of runs side by side |
| The unnamed statement and portal have slots of their own | `memcmp` was 2.6% of a point read, in 83c2cea too. Our reading is that comparing two empty strings makes AVX-512 mask a load from an unmapped address | It left the top of the profile |
| Rare paths of reads and writes are boxed; strings without escapes are not parsed twice | Futures of up to 8 KB were copied for each request | None that we could measure: 49.4 and 54.3 µs in the same runs |
| A batch makes its position once for each peer's transaction, and not for each write | A long token takes 16 µs to make and print at 900 nodes | Not measured. On one node it does not show |

## The suspects for the PostgreSQL port's loss since 83c2cea

- **Page checksums** are about 3% of a point read and 1.7% of a one-row write. They stay: checking a page once would miss damage between two reads.
- **`Versions::get`** was 0.4% before and after. **The budgets and the tokens** did not show. The read token is made once for each commit.
- The rest is spread thinly over the session's code.

On quiet cores [the result](past-runs.md#a-nodes-own-writes) is no better than 83c2cea's. These gains, which we saw only on a loaded machine,
at most paid for the checks added since. Extended and prepared writes are still 13% and 6% slower than they were.

## Gathering writers, and the cache

Each connection had a thread to itself, so the writer woke one for each reply, and every request ran on cold caches. Waking was 23 to 32% of the writer's time.
We switched the variants below on and off in one build, on 32 quiet cores. Each figure is the median of three runs of 1 s of pgbench's prepared one-row
updates, synced: thousands a second, and then the node's CPU for each in µs. PostgreSQL made 2.8, 16.9 and 40.9 in the same runs.

| Variant | 1 client | 16 | 128 |
|---|---|---|---|
| A thread for each connection | 2.0; 352 | 18.6; 129 | 50.4; 79 |
| Writers gather on threads that are up to 75% busy | 2.1; 341 | 16.8; 60 | 47.3; 45 |
| **The same, up to 40% busy** | 2.2; 317 | 21.5; 84 | 49.3; 49 |
| That, and a batch waits up to 1 ms for the clients that the last one answered | 2.2; 319 | 18.8; 73 | 44.2; 50 |
| Up to 40%, and the writer spins for 80 µs before it sleeps | 2.4; 369 | 21.9; 78 | 49.5; 50 |
| The wait and the spin, and the client's thread polls for the reply too | 2.1; 673 | 22.9; 137 | 47.4; 114 |

- **Gathering stays** (`node/src/threads`). A connection moves after eight writes in a row, and back at its first read. A fuller thread saves more CPU and loses
  rate, since sending a reply wakes its client, which takes about 10 µs here, and one thread does that for each in turn.
- **The waiting batch lost** (`experiments/client-writes`). On an open-loop origin it took a row from 51.1 to 46.6 µs, for 0.6 ms more at the median
  and a tenth less rate in a closed loop. A wait of 2 ms gained nothing more. We had expected it to halve the cost.
- **Spinning** gains up to a tenth with one client. It is not built in, since on an open-loop origin most spins would be wasted.

As built, three runs gave 0.68 to 0.82 times PostgreSQL's rate with one client, 0.94 to 1.12 with 16, and 0.74 to 0.77 with 128. **So the rates are as they were, and only
the CPU fell.** A busy origin's own row takes 49 to 53 µs, and took 55 to 61. We did not repeat the comparison of the query modes with 83c2cea.

We suspected gathering of stalling reads in a burst (`experiments/writer/nodes`, 400,000 rows, 20 cores). With it the reads' p99 was 1,425, 747 and 3.7 ms, and without it
3.8, 1,559 and 4. The burst's p99 lag was 1.3 to 1.7 s, and 0.4 to 1.8. So it is not the cause, and that stall is unexplained.

Two changes are meant for large statements. These are CPU seconds on a busy machine, with both together. One build's runs differed by up to twice, so
only the first row shows a gain. Three more runs of the update took 3.6 to 4.6 after the changes. Repeat them on quiet cores.

| 1M rows | Before | After |
|---|---|---|
| Insert in key order | 4.0, 4.7 | 3.5, 3.2 |
| Insert in random order | 9.9, 13.5 | 12.0, 8.4 |
| Update | 4.9, 4.8 | 6.2, 5.9 |
| Delete a whole table | 2.7, 5.5 | 5.8, 4.8 |
| Update one column of 10,000 rows of 500 | 3.2, 4.3 | 3.7, 1.2 |

- **Own writes widen the cache too** (`file/src/file/cache.rs`), after 128 rows in a batch. Only peers' rows did. A wide cache also stops reads from the map, whose pages are
  checked again at each use. It did nothing for a load of 700,000 rows on three nodes: 14.5 s before, and 15.0 after with gathering and the waiting batch.
- **A statement keeps the writer for up to 5 s while nothing waits.** SQLite finds all rows before it changes one if the table has triggers, so a large statement
  lost its turn and ran twice. Our first limit was 1 s, which made larger statements slower: they wasted that second and then still ran twice. In a busy fleet nothing changes.
- SQLite no longer takes room for 20 pages whenever a statement opens a temporary table. That was 4% of a busy origin's profile. We did not measure it alone.

## Every feature, beside others

`crates/pg/bench/features.sh` times each kind of work. These are ms for 1M rows, in one run on quiet cores, with synced commits.

| | HTTP | PostgreSQL port | PostgreSQL | SQLite |
|---|---|---|---|---|
| Insert in key order | 2,013 | 2,632 | 2,746 | 1,239 |
| Insert text keys in random order | 3,311 | 4,451 | 5,532 | 6,434 |
| Update | 2,309 | 2,317 | 4,152 | 447 |
| Upsert | 2,611 | 2,678 | 9,674 | 1,474 |
| Update an indexed column | 8,072 | 17,002 | 7,658 | 7,702 |
| Read | 676 | 1,010 | 863 | 506 |
| Index | 504 | 482 | 1,611 | 479 |

The 17 s are unexplained, and did not recur at 400,000 rows. That run ended early. The rest ran once on a very busy machine, before the changes above, so only large ratios count:

| Work | Times PostgreSQL's | Times SQLite's | Cause |
|---|---|---|---|
| Update a column beside values of 100 KB | 34 | 1.5 | SQLite writes the whole row again |
| Rename a column, or create a table, beside 1,000 tables | 13 to 20 | 4; 49 | Planning builds the whole schema again |
| Delete a whole table; half of one | 10; 7 to 25 | No figure; 3 to 10 | A marker for each row |
| A first statement on each of 1,000 tables | 2 to 10 | 3 to 33 | Compiling looks through all 3,000 of capture's triggers |
| Update one column of 500 | 5 | 13 | In a `WITHOUT ROWID` table each comparison reads a whole long row |
| Statements one by one in a block, on the PostgreSQL port | 4 to 6 | 40 | Each goes to another thread and back |

Corrosion (`0d0dd7a6`, built against the published quinn) and Meshrow took turns on that busy machine, on one disk. Corrosion does not sync before it acknowledges.

| Three runs each | Meshrow | Corrosion | Ratio of medians |
|---|---|---|---|
| Insert 100,000 rows in one statement, ms | 157, 205, 287 | 1,453, 1,913, 1,477 | 7 |
| Update them | 241, 256, 162 | 1,537, 1,095, 1,269 | 5 |
| Delete them | 209, 189, 201 | 21,069, 23,255, 20,769 | 105 |
| One-row writes a second, 1 client | 1,393, 923, 587 | 402, 462, 346 | 2.3 |
| The same, 16 clients | 7,716, 14,416, 3,504 | 290, 341, 287 | 27 |
| Load 30,000 of the workload's rows on one of three nodes, s | 0.3, 0.5, 0.3 | 4.1, 5.3, 3.7 | 14 |
| CPU for an own row at 1,500 offered a second, µs | 210, 149, 190 | 1,481, 1,072, 1,329 | 7 |

## What to try next

- **Capture by SQLite's pre-update hook.** Triggers cause the two passes of a large statement, and the costs that grow with columns and tables. The hook needs a compile-time
  flag, which our SQLite crate offers only with bindgen and libclang, and it cannot stop a statement. Not built.
- **Versions in bulk.** A quarter of a large update is the hash index of recent versions, which it then spills. Sorted effects could go straight into a run.
- **Run a block's quick statements on the session's thread,** as reads are. Following others' commits can block, so that needs a bound first.
- **Loading in random order** takes 20 µs a row on the writer, and 30 s would need 7.5. A row dirties its own leaves in a table and an index, and 12,000 rows in
  flight share none. Only commits of hundreds of thousands of rows would, or building the indexes afterwards.
