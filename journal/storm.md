# What bounds a storm of wide rows

**In short.** Nine nodes on one disk are offered 30,000 wide rows a second, and small writes should keep a p99 of 250 ms. **That is missed.** It takes 3.2 to 3.8 KB of the disk for a row, against a target of 1.5. [The earlier entry](publisher.md#the-storm) blamed the disk alone. The writer's CPU is as tight, so any stall of the disk becomes a backlog.

All runs are of `experiments/storm/run … storm`, or its command with other settings, on a quiet AMD EPYC with 32 cores. Each variant ran **once**. The disk's speed varied from about 500 to 1,000 MB a second between runs, so only bytes and the runs in memory compare well. None was alternated with an earlier release.

## The rooflines

| Bound | Has | Needs |
|---|---|---|
| The disk | 500 to 1,000 MB a second | 270,000 rows a second at 3.2 KB: 860 |
| The busy origin's writer, which makes half of the rows | About 26,000 rows a second, in memory | 30,000 |

| For a wide row, on each node | KB |
|---|---|
| The log and the history | 1.2 |
| Patches | 1.3 |
| The file's sync. The load leaves all of the file changed and the journal half full, so one falls into each storm | 0.6 to 1.2 |

The log alone takes four fifths of the target.

## What each change would gain

To find a change's worth before building it, we had the journal write only a part of its bytes. Such a node cannot survive a power cut. The first runs were of the [checkpoints from notes](publisher.md#checkpoints), without LTO, and each with its own seed.

| | Small writes' p99, ms | Seconds to take 15 s of rows | The average writer runs |
|---|---|---|---|
| As it is | 542 | 29.0 | 44% |
| Passes of 50,000 frames in place of 6,000 | 10,657 | 35.2 | 56% |
| 55% of the patches, as compression would leave | 508 | 21.7 | 75% |
| Both | 237 | 21.7 | 82% |
| 25% of the patches | 1,869 | 25.6 | 51% |
| No patches | 407 | 20.5 | 84% |
| In memory | 369 | 19.7 | 86% |
| In memory, with the long passes | 411 | 20.1 | 87% |

**So even a journal that cost nothing would not have been enough.** The next runs had LTO, one seed, and [failed evaluations that run again over the waiting rows](evaluation.md). All passed the benchmark's checks.

| | p99, ms | Seconds | Patches; all, KB a row |
|---|---|---|---|
| As it is | 5,741 | 29.0 | 1.32; 3.6 |
| Passes 400 ms apart | 17,076 | 36.0 | 1.16; 4.0 |
| Those, and batches of 30 ms in place of 12 | 10,104 | 36.1 | 1.12; 3.8 |
| Two lanes | 337 | 18.1 | 1.36; 3.2 |
| Two lanes, and passes 400 ms apart | 8,684 | 29.9 | 1.11; 3.7 |
| Those, and batches of 30 ms | 2,730 | 28.2 | 1.17; 3.8 |
| Two lanes, those passes, and 55% of the patches | 385 | 21.8 | 0.67; 2.1 |
| Two lanes and those passes, in memory | 168 | 17.6 | 1.20 |

## What lost

**Rarer passes** ([`gather.patch`](../experiments/storm/gather.patch)). Keys are skewed, so we expected a third fewer patches. They saved 12 to 18%, which is a twentieth of all bytes, and lag was no better. A batch and a slow disk already gather much.

**Two lanes on three cores.** The process used only 1.6 cores, and the runs above favour them. But on two nodes in memory, at 24,000 rows and 2,000 reads a second, they left lag as it was. Reads' p99 rose from 6, 10 and 9 ms to 15, 112 and 16. Those runs were alternated, on a busy machine.

**Compressed patches** were not built. They would save 0.6 KB of 3.2 on rows that compress, for about 4 µs a row (estimated) and a new format in the code that repairs the file. The run with 55% also had no sync of the file, since its journal did not fill.

## A wide row's CPU

The profile of a real node's writer is flat. Searches take 14%, and SQLite 15%, mostly for indexes' expressions. Copies, checksums and masks of pages take 25%, and versions 7%.

**Builds without LTO mislead.** `lto = "off"` also stops inlining between a crate's own units, and the profile then shows `Zip::new` and a hash table's comparison as calls. Small functions of the standard library took 13% there. Most figures in [Lanes](lanes.md#figures) and in the first table above are of such builds. We did not time both builds side by side, and found no other reason why a node's row should cost more than the store's.

## Next

1. **Journal old bytes in place of new ones.** Between two syncs of the file, save each word's old value once, before its first change. A repair then applies the journals newest first, which gives the last synced commit, and replays the log. With this storm's keys and a sync every 30 s, which Linux makes anyway, that is about 0.35 KB for the journal and 0.5 for the file (computed): 2.0 KB in all. It also takes most work from checkpoints in calm. But a power cut would replay up to a minute of rows, the log must be kept that long, and a fleet of one, `make_durable` and the rescue of damaged pages all rely on today's patches.
2. **Compress long transactions at their origin.** That is done once for the fleet, and saves the links too. With the first step it would reach about 1.6 KB.
3. **Let patches name the log's bytes** only if the first step fails. It saves up to 0.7 KB, and ties the store to the log.
4. **Find who lags.** When the p99 is seconds, the average writer is idle for half of the time. We suspect the busy origin: others pace themselves by most of their peers, and once its clients are overdue they get half of its writer. We have no timeline that shows it.
5. A narrow row in calm still takes about 2.9 KB, which we did not measure again. [Half of that](durability.md#the-floor-that-remains) is the kernel's writing of the file.
