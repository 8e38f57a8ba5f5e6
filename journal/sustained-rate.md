# 100,000 rows a second, for 30 s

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
