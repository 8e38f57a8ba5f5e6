# What keeps a reunion slow

**In short.** Nearly a quarter of a merge's CPU went on checking the same bytes again and again. That is gone, and reading out and judging now use several threads. **We have no timing at full size, and none on a quiet machine.** The targets of 10 s on two cores and 7 s on four are very likely still missed.

## Method

Two halves had 2M rows and 32M changes, which is half the target's size, and their files in memory. Builds had no LTO. The machine's load was 55 to 200, so times by the clock moved by more than a factor of two. `cargo run --release -p meshrow-store --example merge` gives the CPU of each step.

[`experiments/reunion/run`](../experiments/reunion/run) is for the full size. Its one run on a quiet machine was cut off after 1,000 s, during the builds and the writing of the gap, and left no output. So its `time` step has never run. Allow half an hour for `stage`.

## The queue was confirmed at every look

A file's queue of recent versions has up to 48 MB. A fork or a donor keeps it in a mapped file, and [mapped bytes must be confirmed](bugs/flipped_bit_in_overflow_file_is_replicated.md) after they are read. Each look at an entry took a global lock, searched a tree and hashed 2 KiB. The donor looked twice for every key of its file. Each fork looked several times for each entry, so large transactions paid too.

A pass over the queue now confirms it once, at its end. The donor sends while it reads, so it first copies the queue into sorted blocks, and confirms each as it takes it.

| CPU-seconds, one run each | Read out | Fork | Judge | Write | Install | All |
|---|---|---|---|---|---|---|
| Before | 7.0 | 2.6 | 3.7 | 4.3 | 0.7 | 18.4 |
| After | 4.3 | 0.8 | 3.9 | 4.5 | 0.7 | 14.2 |

The three steps that did not change show that the machine's speed was about the same. At full size the fork's gain stays as it is, since the queue is no longer.

On real two-core nodes, in one pair of runs on cores set apart, halves matched in 14.7 s before and 9.3 with this and the threads below. The donor took 12.0 and 5.5 s. The longest write rose from 75 to 151 ms, and memory from 199 to 210 MB. Earlier, unpaired runs took 14.1, 15.4 and 18.7 s before. **One with only this change took 16.5,** at the highest load, and its longest write 1.4 s.

## More threads

The donor divides its keys into stretches, by a sample of its blocks of versions. The stream's parts were independent already, so judges can take turns. One helper, `in_order.rs`, runs both and keeps the order. The stream's format is the same.

With these, four-core nodes matched in 6.8 s, and on a busier machine in 16.0. In the first, the donor ended after 3.2 s and the merge after 4.8, so the thread that writes is now the limit. The second reached 275 MB of memory. There is no run on four cores without the threads, so their gain by itself is unknown.

## Lanes for the rows: no gain shown

[The patch](../experiments/reunion/lanes.patch) cuts only the stretch of a table that a lot has, and writes that in lanes. It passes its own check in the test of lanes.

| | One thread | Three lanes |
|---|---|---|
| Writing: CPU-seconds | 3.4, 3.9 | 3.8, 4.6 |
| By the clock | 3.4, 3.9 | 3.5, 4.6 |
| Real nodes on four cores, s | 6.8, 16.0 | 7.9, 17.7 |

The lanes hardly ran at the same time, so this says little about a quiet machine. We expect little from them on four cores in any case, where donor, judge and writer already fill three. Try them on eight.

## The limit

The profile is flat again. These are shares of the offline merge, and they overlap.

| Part | Share |
|---|---|
| Joining runs of versions, on both sides | 24% |
| Editing rows | 18% |
| System calls, mostly for single pages | 16% |
| Finding rows, for the donor and the judge | 9% |
| Checksums of pages | 7% |
| Indexes | 4% |

Twice the last row of the first table is 28 CPU-seconds on this machine. We guess 16 on a quiet one with LTO, and 4 more to compress and to follow the log. Live work leaves 1.4 cores of two, so that is about 14 s, and 8 to 9 on four. Ten seconds needs another third of the CPU gone.

## Large work

One run on two three-core nodes with 2M rows, after the change to the queue. There is none before it.

| 540,000 rows | Acknowledged | Everywhere | Bare SQLite | Longest small acknowledgement |
|---|---|---|---|---|
| Update | 3.6 s | 5.8 s | 0.8 s | 59 ms |
| Delete | 4.2 s | 5.9 s | 1.7 s | 79 ms |

So an update still takes seven times bare SQLite's time. Its profile is flat too. Previews stay: the peer showed each 1.6 to 2.1 s after its origin, where the origin's own merge alone took 1.9 to 2.9 s. We did not time a run without them.

## What to try next

1. Time the full size, against 2011e94c.
2. Judge and edit a key in one visit to its page. Today the judge and the writer each read, check and search it.
3. Read single pages of a snapshot from the file's map, and not by a system call. That is about 6%.
4. Give a fork the live file's queue. Opening one took up to 0.45 s after a load.
5. Following the log and writing ahead take the last 1.5 to 3 s, on one thread.
6. Not begun: loads in random order, and [the long WAL after an index](bugs/new_index_slows_reads.md).
