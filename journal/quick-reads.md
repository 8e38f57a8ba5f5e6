# Judging a read by its work

**In short.** This entry covers two problems. On a busy node, quick queries were taken for slow ones, so we now judge a query by its CPU time and not by the clock. And 20,000 reads a second nearly filled the node's cores, so they queued. Making a read a third cheaper cut that queue several times over.

## The problem

A query that is known to be quick runs on its connection's thread for up to 1 ms, and otherwise starts again on one of 64 threads for slow queries.
That millisecond was wall time. Beside 80 reports on eight cores, a lookup by key often lost its core, was taken for slow, and then waited up to 5 s for
one of those threads or was refused. Eight such runs sent every query of its text there.

## Options

| Measure | For | Against |
|---|---|---|
| SQLite's steps | Free, and the same on every run | One step can sort, copy a long value or read a cold page |
| The thread's CPU time | One system call for each read | A scan of a cold file uses little CPU, and would hold the thread for as long as 100 disk reads take |
| **CPU time, plus 100 µs for each time that the thread sleeps** | Allows a lookup about ten cold pages, and stops a cold scan | A second system call, which is made only once 1 ms has passed by the clock |

The first two were reasoned about, and not built. Opening a connection no longer counts as the query's work, since slow queries hold all the idle ones just when it matters.

Any measure can misjudge, for instance when an interrupt is charged to the thread. So a query that would have to wait for a thread or a checkpoint first gets
three tries in place. That costs a truly slow query 3 ms, and also lets a quick query through whose text was demoted by other parameters.
At first a demoted query had one try, and the regression test below failed once at a load average over 100. We could not repeat that in 24 runs, so a spoilt try is only the likely cause.

## Result

The case above has no lookup of 2 s and no refusal. The regression test stops and continues a node's process while slow queries hold every thread. The old code refuses a read there with 429.
The cost of the added system call was not measured.

# Why 20,000 reads a second waited

## The problem

On a node with three cores, the bad hour's reads had a p99 of 6 to 400 ms, against a target of 2. The third release had 4 to 79.

We traced that node with `perf record -e cpu-clock -e context-switches -g`, and with each thread's `schedstat`.

| Suspect | Finding |
|---|---|
| **CPU** | A read took 97 µs beside writes, and 120 in a full burst. So reads used 2 to 2.4 cores, and no core was spare |
| **The scheduler** | Client threads waited 49 s for a core while they ran for 31. Half of the reads lost their core halfway |
| SQLite's mutex for read locks | 0.5 to 1% of reads slept on it |
| The lock around the token | 0.6% of reads slept or yielded on it |
| Reads taken for slow ones, or held for a checkpoint | No sample in 23,000 |
| Searching the WAL's index | 2 to 5% of the reads' CPU |
| Page faults | About 1% |
| The driver | Its p99 is 0.5 to 1 ms late on a quiet machine, and that counts |

So the node was at the edge of saturation, where a little more work makes a long queue. We found no one commit that made reads slower: without writes the third release
took 68 µs a read, and its successor 67 to 74, in runs that were not quite alike. Our reading is that the third release left reads more of the cores by stopping its writer for seconds. That was not
tested by itself. Its calm p99 of 4 to 5 ms is what its successor gave in two of the three runs below.

## What the kernel can do for us

A probe had threads that each work for 45 µs, 20,000 times a second in all, on three cores beside three busy threads. Each row is one run of 1.5 s, on Linux 7.3.

| Reading threads | Their slice | The busy threads | p99, ms |
|---|---|---|---|
| 12 | 0.1 ms | None | 0.4 |
| 12 | The default | Ordinary | 7.4 |
| 12 | 1 ms; 0.5 ms | Ordinary | 3.1; 2.4 |
| **12** | **0.1 ms** | **Ordinary; nice 5** | **0.8; 0.8** |
| 12 | 0.5 ms | Nice 5; nice 10; nice 19 | 1.4; 2.7; 1.2 |
| 12 | 0.5 ms | `SCHED_BATCH`; `SCHED_IDLE` | 2.6; 0.7 |
| 3 | 0.5 ms | Ordinary; nice 10 | 334; 4.2 |

I expected the short slices to be the fault, since they let reads interrupt each other. They are what makes reads prompt. One thread for each core
looks cheaper, but each then needs more than its fair share. So the threads stay as they were, and so does the writer's priority, since it carries every small write's lag.
Slow queries, scans and backups run at nice 5. A thread cannot undo that without privilege, so they have a pool of their own. A lower priority gains
nothing here, and would starve a thread that holds a lock.

## Making a read cheaper

The profile was flat. These are each part's µs at 20,000 reads a second with no writes, from one profile before and one after, on a busy Xeon and without link-time optimisation.

| Part | Before | After | Change |
|---|---|---|---|
| hyper, the router and the guard | 13 | 3 | A head that was let in once is only compared |
| The route: parsing, the query's shape and the token | 7 | 4 | Each thread remembers the shapes of 16 texts |
| Lending a connection, and timing the work | 9 | 6 | A connection stays with its core. A query that has long been quick asks for no CPU time |
| Encoding rows | 7 | 5 | Text that needs no escapes is copied, and bytes come from a table |
| SQLite, of which checking pages | 21; 9 | 18; 8 | |
| The kernel | 14 | 13 | One `send` in place of `writev` |

The shortcut takes a connection only after hyper has answered a query on it, so a client with no token never reaches it. It gives the connection back at any request
that it is unsure of.

Two locks then went. The process keeps SQLite's read lock between reads, which only count themselves in. And while reads are asking for tokens, the writer prints each
commit's, so that no read holds a lock that the others need. Neither was timed by itself.

## Result

Commit 9c001b5e and this code ran alternately, three times each, on 32 idle AMD EPYC cores. This was before the token's lock went, and before large work ran at nice 5.

```sh
meshrow bench bad-hour --nodes 6 --regions 3 --rows 1M --node-cores 2,3,2 --large-rows 250k --phase-secs 3 --phases calm,burst,backfill,index,death \
  --observe fra,iad,sin --read-nodes 1 --read-rate 20k --digests --settle 100 --seed 5121   # and 5122, 5123
```

| Phase | Reads' p99 before, ms | After | Longest before | After | Small writes' p99 lag before | After |
|---|---|---|---|---|---|---|
| Calm | 30, 4.1, 4.8 | 1.1, 1.2, 1.3 | 13 to 60 | 5 to 6 | 118 to 120 | 118 |
| Burst | 373, 21, 76 | 4.7, 5.5, 4.9 | 84 to 436 | 31 to 59 | 226 to 3,533 | 127 to 156 |
| Backfill | 105, 210, 41 | 3.7, 2.2, 46 | 100 to 271 | 13 to 116 | 225 to 509 | 119 to 133 |
| New index | 32, 29, 36 | 3.0, 3.6, 10 | 71 to 84 | 15 to 38 | 122 to 126 | 120 to 122 |
| A node dies in a burst | 40, 26, 120 | 15, 8.8, 38 | 66 to 204 | 29 to 90 | 407 to 1,501 | 156 to 417 |

With no writes and two cores, a read took 86 to 88 µs before, and 53 to 61 after. Its p99 went from 2.8 to 5.7 ms, to 0.8 to 0.9.
The host held back 10 s of CPU in the first old run, and under 1 s in each other.

Only the calm phase meets the target, and no run reaches 35 µs. The kernel and SQLite alone take over 30 at this rate, where two reads in three wake a thread whose caches are cold.

## The tail beside a backfill

We sampled the reading node's threads through a backfill and a delete of a million rows, in steps of half a second. It had three cores, on a busy machine.

| Cores used | Reads | Of which searching the WAL | The fork or the checkpoint | The writer | All |
|---|---|---|---|---|---|
| Calm | 1.3 | Under 0.1 | 0 | 0.2 | 1.8 |
| While the fork merges | 1.2 | Under 0.15 | 0.8 | 0.2 | 2.4 |
| The second after it shows | 1.5 to 1.8 | 0.3 to 0.4 | 0.2 to 0.5 | 0.3 to 0.5 | 2.5 to 2.7 |

So the node is nearest to saturation just after the commit. Each page's lookup searches about fifteen tables of the WAL's index, the checkpoint runs at full priority, and the writer has the
origin's backlog. [Previews](previews.md) shorten only the last. We did not match single slow reads to that second.

## Two paths for HTTP

One program ran with the shortcut on and off, alternately, at 20,000 reads a second on two cores of a busy machine, with 1M rows and no writes. A read took 52, 45 and 53 µs with it, and 56, 62 and 60 without.
So it stays. Hyper cannot go either, since HTTP/2, streams and every doubtful request need it.

A lookup of one row on the PostgreSQL port took 40 µs there, by the simple and the extended protocol. A third of that is the kernel, and no function of the session has 2%.

## What to try next

1. Let the node's own reads skip the WAL's index. SQLite cannot be told a page's frame, but our file layer could show it an empty WAL, and map each page itself. It would have to hold the real read lock, and know
   each frame's predecessor for the same page. The death phase is still untraced.
2. Serve all connections from one queue, and wake a second thread only when the first is behind. The old code took 56 µs a read on one saturated thread, 68 on two and 74 on eight.
3. The PostgreSQL port shares the cheaper core, but its session was not trimmed. It went from 58 to 55 µs in one run each.

Two ideas were dropped unbuilt. Trusting a page for a millisecond after its check would widen the time in which damage can be shown. Checked copies of the trees' upper pages would save about 1 µs.
