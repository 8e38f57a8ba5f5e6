# What bounds a storm of wide rows

**In short.** Nine nodes on one disk are offered 30,000 wide rows a second, and small writes should keep a p99 of 250 ms. **That is missed, at 490 to 670 ms.** It was 8 to 9 s, because [slow syncs left the writers without work](#who-lags). A row takes 3.2 to 3.8 KB of the disk, against a target of 1.5, and about a seventh less since patches are packed. A start with full journals [meets its 2 s only after a kill](#ready-after-a-crash).

The runs before [Who lags](#who-lags) are of `experiments/storm/run … storm`, or its command with other settings, on a quiet AMD EPYC with 32 cores. Each variant ran **once**. The disk's speed varied from about 500 to 1,000 MB a second between runs, so only bytes and the runs in memory compare well. None was alternated with an earlier release.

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

**Compressed patches** [came later](#packed-patches). We expected them to save 0.6 KB of 3.2 on rows that compress, for about 4 µs a row (estimated) and a new format in the code that repairs the file. The run with 55% also had no sync of the file, since its journal did not fill.

## A wide row's CPU

The profile of a real node's writer is flat. Searches take 14%, and SQLite 15%, mostly for indexes' expressions. Copies, checksums and masks of pages take 25%, and versions 7%.

**Builds without LTO mislead.** `lto = "off"` also stops inlining between a crate's own units, and the profile then shows `Zip::new` and a hash table's comparison as calls. Small functions of the standard library took 13% there. Most figures in [Lanes](lanes.md#figures) and in the first table above are of such builds. We did not time both builds side by side, and found no other reason why a node's row should cost more than the store's.

## Who lags

We logged every batch, sync and checkpoint, and each small write's lag ([`timeline.patch`](../experiments/storm/timeline.patch)). These are steps of 2 s from three storms, on the quiet machine. The writer is the one that lagged most, or the busy origin's in the first row.

| Rows taken a second | Disk, MB/s | Longest sync, ms | The writer runs | Waits for the publisher | Ends checkpoints | Inbox, MB | p99, ms |
|---|---|---|---|---|---|---|---|
| 25,000 | 802 | 10 | 95% | 0% | 4% | 0.5 | 209 |
| 19,000 | 411 | 98 | 43% | 24% | 20% | 14 | 11,113 |
| 15,000 | 407 | 136 | 18% | 67% | 0% | 18 | 9,310 |
| 10,000 | 553 | 62 | **6%** | 14% | 0% | 17 | 9,196 |

**Everybody lags, and only once the disk has turned slow.** For seconds at a time it takes half as much, and a sync lasts 60 to 200 ms. We do not know whether the host or the files' own syncs do that. While it is quick, the p99 is 190 to 280 ms. But a disk of half the speed does not explain a writer that sleeps beside a full inbox. Three things do.

1. **The inbox's window closed on itself.** The writer gets 50 ms of busy origins' work, by its measured rate, and the room came back only with the commit. Once a commit takes over 50 ms, each round measures a lower rate than the last. The window falls to its floor of 20 KiB. Arrears have 96 KiB for each commit.
2. **Batches of 2 ms filled the publisher's six places** early in a sync, and the writer waited for the rest of it.
3. **The pace cannot stop this storm.** At a share of 1% the fleet still took 18,000 rows a second. Eight origins write within their allowances, and the ninth's writes run once they are 2 s old.

Past 12 MiB the inbox drops pushes, so each node then pulled up to 300 MB.

| Suspect | Found |
|---|---|
| Small writes wait in the flood's queue | In one run of three, on one node. Otherwise acknowledgements took 170 to 370 ms at p99 |
| The transport | No batch was withheld and no link was paced, with [its fix](real-rates.md#the-stalls-that-remain). Without it, three nodes showed stalls of 2 to 3 s on single pairs |
| The busy origin's own backlog | It lagged no more than the others |
| Checkpoints' syncs | Up to 28% of a writer's time on the slow disk, and usually under 10% |

Three switches ran once each way, and showed nothing beside the disk's moods. Allowances of a third gave a p99 of 1.8 s, against 13.6 without. With journals written out in steps and a stricter pace as well, it was 7.6 s. None was kept.

### The remedy

| Change | Why this way |
|---|---|
| Behind a sync of 8 ms or more, the writer tells the engine of a batch as it hands it over (`Event::Unsynced`). That frees the window | Adding the commit's delay to the window would need about a second to follow a sudden stall (computed). Quick syncs pay nothing |
| If the writer ran dry in that batch, the window becomes twice the batch | A window that was used up says nothing of the writer's rate |
| Batches begin a third of the publisher's delay apart, and may last as long | They would share one sync anyway. More places would slow each search for a page |

The first fault needs no storm. [`turn … slow`](../experiments/storm/turn) gives three nodes 9,000 wide rows a second in memory, and adds 60 ms to each sync. These ran on eight reserved cores of a busy machine, without LTO.

| | Small writes' p99, ms | Seconds to take 8 s of rows |
|---|---|---|
| 0.5.0, once | 18,177 | 19.9 |
| 0b295b3d | 19,115, 18,183, 17,335 | 20.1 to 20.3 |
| Without the doubling, twice | 1,498, 689 | 8.8, 8.5 |
| **All of it,** in turn with 0b295b3d | **626, 640, 623** | 8.7 to 9.3 |

Its floor is about 250 to 370 ms: the network, and one or two syncs at each end.

The storm itself is `turn … disk`. The commit before this work and the one after it ran alternately on the quiet machine, with LTO, and all runs passed the benchmark's checks. The later one packs patches too, and **no change was timed by itself there.**

| | b9af9907 | With this work | Target |
|---|---|---|---|
| Small writes' p99, ms | 8,027, 8,918, 8,964 | **625, 492, 666** | 250 |
| Their median | 1,384, 775, 373 | 119, 115, 111 | |
| Their longest | 10,227, 11,407, 10,727 | 1,060, 999, 1,555 | |
| Seconds to take 15 s of rows | 27.3, 25.2, 26.7 | 19.7, 19.9, 19.0 | 15 |
| Reads' p99, ms | 2.5, 2.6, 2.6 | **3.5, 3.5, 3.4** | 2 |
| GiB to the disk, with the load and the stop | 31.8, 32.6, 32.4 | 27.4, 28.0, 27.3 | |

We have no timeline of what remains. Before, ending a checkpoint held a writer for three slow syncs, and saving the fleet state for two. Both still do, and two such syncs alone are over the target.

## Packed patches

A record's runs are compressed in bundles of 64 KiB, with Zstandard's quickest usual level. Pages' numbers and hashes stay outside, so a start after a kill unpacks only the first page.

| When to pack | Verdict |
|---|---|
| Always | By reasoning: narrow rows and loads would pay CPU on two cores, where the disk has room |
| **For 20 s after a journal's sync took over 20 ms, and over 8 ns a byte** | Chosen |
| Before format 6 | Never, since the node may go back to 0.5.0 |

The runs above wrote 14% less in all. That includes the load, and whatever longer batches save. We did not count a row's bytes again, nor time the packing: its 3 ns a byte are an estimate. **1.5 KB stays out of reach,** since the log alone takes 1.2.

A test that looked for a row's text among the patches, to flip a bit of it, then failed in one run of three. Its disk was slow, so the text was probably packed. It now damages the middle of that write's patches if it finds no text.

## Ready after a crash

[`ready.py`](../experiments/storm/ready.py) fills one node's journals by rewriting 380 bytes of each row, in a file of about 840 MB. Each figure is from one run, on eight cores, without LTO.

| Seconds until healthy | 0b295b3d, 950 MiB of patches, machine overloaded | Now, 1,700 MiB, machine nearly idle |
|---|---|---|
| After a kill | 6.2, 4.7 | **1.2** |
| With a cold cache | 6.7, 3.1 | **2.2** |
| With every write to the file lost too | 7.6, 7.5 | **6.1** |

The columns do not compare: in the first, one thread of the scan took 1 to 2 s longer than the others, which we put down to the load. In a trace of that run, the sync of the file took 1 s, reading the journal 0.4, and finding its hashes 0.1. The file's writing now starts beside the repair. That gain was not timed by itself.

**So a power cut misses the 2 s,** and this disk is quick: at 400 MB a second, reading 2 GiB takes 5 s. We did not bound the journals further, since each halving doubles the file's syncs in a storm. Narrow rows' many small patches, and journals that are all packed, were not timed.

## Next

1. **Keep the writer going while a checkpoint ends and while the fleet state is saved.** Both wait for the publisher first. The saving could be handed over like any batch.
2. **Let the pace count slow syncs against a flood.** It allows for three of this node's usual syncs, which a flood itself makes slow. The quickest of the last minute would be a better measure.
3. **Journal old bytes in place of new ones.** Between two syncs of the file, save each word's old value once, before its first change. A repair then applies the journals newest first, which gives the last synced commit, and replays the log. With this storm's keys and a sync every 30 s, which Linux makes anyway, that is about 0.35 KB for the journal and 0.5 for the file (computed): 2.0 KB in all. It also takes most work from checkpoints in calm. But a power cut would replay up to a minute of rows, the log must be kept that long, and a fleet of one, `make_durable` and the rescue of damaged pages all rely on today's patches.
4. **Compress long transactions at their origin.** That is done once for the fleet, and saves the links too. With the third step it would reach about 1.6 KB.
5. **Mend on several cores.** That took 3.2 s of a start after a power cut, on one.
6. **Let the simulator's writer send `Event::Unsynced`.** Only a test of the inbox and real nodes exercise it.
7. A narrow row in calm still takes about 2.9 KB, which we did not measure again. [Half of that](durability.md#the-floor-that-remains) is the kernel's writing of the file.
