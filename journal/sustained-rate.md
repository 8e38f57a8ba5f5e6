# 100,000 rows a second, for 30 s

**In short.** Six two-core nodes could not keep up with 100,000 rows a second. The limit was the writer of the one node that takes half of the writes. We kept other threads off its core, spread out the file's sync, and made each row cheaper. The fleet went from 52,000–70,000 rows a second to 71,000–85,000.

## The problem

Six nodes of two cores should take that with a p99 lag of 250 ms. They lagged by 4 s after 8 s, and by 29 s after 30.

## One node sets the rate

The workload gives half of its writes to one origin in twenty. In a small fleet that is one node, which must make 50,000 rows a second and apply as many.
Its peers' rows go first, so its own clients queue, and nearly all of the lag is that queue.

These are shares of one core at 70,000 rows a second, which that node just managed. Six nodes held 4M rows on one disk of a quiet AMD EPYC machine, at commit 4b83005d.

| Thread | The busy origin runs | Of that, in the kernel | It waits for a core | Another node runs |
|---|---|---|---|---|
| Writer | 72% | 5% | 22% | 61% |
| Clients that write | 35% | 15% | 44% | 13% |
| Engine and network | 25% | 11% | 26% | 27% |
| Checkpoints and the page journal | 15% | 6% | 14% | 15% |
| The benchmark's reads | 10% | 5% | 16% | 12% |
| All | 161% | | | 128% |

The writer waited for the log's sync 7 to 10% of the time. The driver used 2.2 of its 20 cores, and no row fell back to SQL.

## The writer's core

That node was saturated with two fifths of a core idle. Each variant below ran once, on four nodes in memory that were offered 80,000 rows a second. Other work shared the machine.

| | Rows a second | The writer runs | It waits for a core |
|---|---|---|---|
| As it was | 66,600 | 71% | 27% |
| Writing clients and checkpoints at nice 8 | 71,800 | 81% | 18% |
| Those and the engine kept off the writer's core | All 80,000 | 88% | 9% |

[The node now does the last](../crates/disk/src/writer/own_core.rs) while its writer is saturated. It does not pin the writer, since two nodes on one machine could then choose the same core.

## The file's sync

The page journal takes about 270 bytes a row, so it reached half of the file's size after 15 s. The file was then synced in 5 s, and all at once if the next journal was half full by then.
Six nodes doing that kept their disk 100% busy. Their writers waited for it 35% of the time, and the fleet made 56,000 rows a second.

In a burst the journal may now grow to two thirds of its bound of 1 GiB, and the sync keeps just ahead of the next journal, a step at a time.
The price is a longer repair if the power fails just then. We did not time that.

## A peer's row

`drive` applied 80,000 rows a second to 4M rows, with the variants side by side on a busy Xeon. Figures are the writer's µs for a row.

| Change | Without | With | |
|---|---|---|---|
| [Signposts](signposts.md) | 8.6, 8.1, 6.8, 7.7 | 8.0, 7.5, 6.4, 7.2 | Kept |
| Ask for a leaf and for the next frame a part at a time, between steps. Decode integers without a loop, and hash a page that changed much only once | 7.2, 6.8, 6.8 | 6.8, 6.4, 6.4 | Kept |
| Take the checksums' lock once for many frames | | In the row above | Dropped. After a full disk it left frames that were numbered and unwritten, which a test caught |
| The whole heap in huge pages, never given back | 8.0, 7.5 | 7.7, 7.1 | Not built. It took 20 MB more |
| Whole-program optimisation in one unit (whole nodes, all threads, once) | 19.1 | 18.6 | Not kept. The build takes over twice as long |

With signposts a row took 23,800 instructions, from a cold start, and no function has a twentieth of the writer. A cold page costs about 1 µs to fetch, check and write, so we are five times over the limit.

## The result

`meshrow bench --nodes 6 --regions 3 --rows 4M --node-cores 2 --burst 0:30:100k --read-rate 100` ran alternately on 32 AMD EPYC cores and one disk, with the seeds 8811 to 8813.
"After" is commit 11c2e952 with the second and third rows above, so it also has that day's cheaper own rows.

| | Commit 93108e88 | After |
|---|---|---|
| Thousands of rows a second, of 100 offered | 52, 70, 64 | 85, 81, 71 |
| p99 lag, s | 33, 19, 22 | **8.8, 11, 16** |
| The median node's CPU for a row, µs | 20.6, 18.0, 18.7 | 16.1, 16.1, 17.1 |
| Disk writes for a row, bytes | 796, 804, 807 | 627, 622, 653 |
| Most memory on any node, MB | 180, 174, 188 | 187, 213, 200 |
| Rows that fell back to SQL | None | None |
| Seconds of CPU that the machine's host held back | 222, 4, 15 | 2, 10, 56 |

**The target is missed.** Only the second pair had a quiet host on both sides. The disk is no longer a limit, partly because the file's sync now falls after these 30 s. A longer run has not been made.
The busy origin's writer ran 77% of the time, and still waited 15% for a core, against 21% before.

On four cores, at commit 4b83005d, the fleet made 86,000 rows a second of 150,000 offered, once. Every writer was saturated, and more than half of the cores were idle.

## Wide rows, calm and disk writes

These have no change of their own.

| Target | What we found |
|---|---|
| 50,000 wide rows a second | At 10,000 a second, a row took a peer's writer 46.0, 47.2 and 45.8 µs before these changes and 44.8, 44.5 and 43.6 after, alternately on the busy machine. None fell back to SQL. Index entries were two fifths of that, and expressions that SQLite computes a tenth. The target leaves under 20 µs, own rows included, so it needs indexes on other cores |
| 35 µs for a row in calm | 42 µs on a node that only applies: 22 on the writer, 16 on the engine and 3 in checkpoints. Over two fifths is the kernel's. Only a longer tick would reach the target, and that costs lag |
| 2 KB of disk writes for a row | 3.3 KB in 15 s after a sorted load. The writer, which is mostly the log, had 0.85 and checkpoints 2.3. A short run counts the first change of each block and few repeats. The same runs of the third release [give the same](burst.md#disk-writes), so we see no regression |

## What to do first

1. Prefetch for the origin's queued writes, as for peers' lots. A fifth or more of its own rows' time is searches, each of which waits for memory alone.
2. Find what still takes the writer's core. The benchmark's reads may, and they grow with the lag. The thread that syncs the log is started for each batch, and must find a core too.
3. For four cores, take work off the writer: decoding and sorting (7%), frames and their checksums (11%), the index of versions (3%) and the log (3%). That still falls short of 200,000 rows a second, since half of them are one origin's.
