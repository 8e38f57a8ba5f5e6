# Cheaper merges, and keeping a side in step

**In short.** After hours apart, two halves of a fleet took over 20 s to match, and the target is 10. The merge is bound by CPU, and we trimmed it in eight places without showing a gain in time. A first try at keeping each side's nodes in step failed a test. [The next entry](calm-reunions.md) finishes that work.

## The problem

Reunions after hours apart had not been timed since [nodes merge in preference to replaying](reunions.md). The target is 10 s, with 50 ms of excess at p99 for healthy nodes.

We staged two gaps on 4M rows: halves of one node each with 65M changes, and a region of one node that made 1.1M changes while two others made 32M. Nodes had two cores and files in
memory, under 6,000 row changes a second.

**Every figure here is from one run on a machine with a load of 50 to 230, whose host at times took most of its CPU.** No run was alternated with the old code, so we claim no gain in time.

| Run | Caught up, s | Healthy p99 excess, ms | Most memory, MB |
|---|---|---|---|
| The region, old code, which chose pages. Lag was seconds even before the return | 55; the others 32 | Not usable | 312 |
| The region, with the first change below and made to take changes; two runs | 19.8, 19.9; the others 15.7, 12.4 | 990, 2,650 | 231, 199 |
| Halves, with all of the changes below, before versions were packed | 21.7 and 24.4 | | 240 |

## Where a half's time goes

A half's changes are 245 MB, or 145 MB compressed. A node that is both donor and receiver spent these CPU-seconds, in a build without LTO:

| Reading out | Judging | Writing rows, indexes and the WAL | Live work meanwhile |
|---|---|---|---|
| 7.7 | 6.2 | 10.7 | About 0.5 of a core |

So on two cores 10 s needs well under half of that. No function has over 8% of its thread. By our reading of the profile, pages, the scan of versions, compression, searches and indexes come to
about 15 s, whatever the stream's format.

## What changed

We did not time these one by one. The last column is what each had cost in a profile.

| Change | Why |
|---|---|
| Rows go from pages to the stream, and from verdicts to pages, by reference | Each value was allocated up to three times |
| Runs of versions are kept in order of their next key | Each key compared itself with every run, twice |
| The recent versions are sorted by prefix first | Hot keys tie, and each tie missed the cache |
| A table's index changes wait in a sorter until the table is finished | They were made for every 128 KiB of the stream, all over the index |
| An image of pages takes the node's own changes as any other draft does | It had a path of its own, through SQL on one thread. Its changed pages now take scratch disk, which the check for room does not count |
| A filter of a run sets its words together | 1.6 s of the writer in 24 s, after a restart |
| A strict write's hurry lists no gaps behind one that awaits a snapshot | About 3 s of the engine in 20 s |
| Pages are weighed against the asker's links | 500 MB of pages take one link 17 s, where 160 MB of changes take 5 |

The first rule for pages left out the time that changes take on the link. On a slow link it then chose changes that were nine tenths of the file, and two tests caught that.

A stream of whole records and raw versions was not built. We reckoned that it would save 15% of the CPU, and send more.

The healthy nodes' worst wait, 3.7 s, fell during the checkpoint that follows an install. We believe that a write which had been sent to a private view waited for that checkpoint.

## Keeping a side in step

This was first left out as a patch. It is [now in the product](calm-reunions.md), with the changes that it needed. Figures are from the traffic simulator, whose writes depend on the newest of a random origin.

**A backlog of a few seconds does more harm than one of hours.** A node can pull only what its feeder has applied, so nodes replay out of step. Near the planner's line, some also merge while others replay.
Here a region of six returns to 18 others, and the figures are the excess in ms at p99 and p99.9.

| The region's changes | Today | A fixed pace | Also, merge all over 4 MiB, and join others that do | Also, follow their donor at once |
|---|---|---|---|---|
| 50,000 | 1,306; 2,482 | 1,013; 2,054 | | |
| 100,000 | 1,286; 2,089 | 2,653; 3,826 | 5; 425 | 5; 20 |
| 175,000 | 2,173; 3,537 | 2,992; 4,944 | 15; 134 | |
| 250,000 | 951; 2,078 | 2,560; 3,647 | 26; 140 | |
| 400,000 | 89; 423 | 85; 423 | | |

With merging, the agreed pace and its messages can go. Without it they must stay.

**Regions find a source by trial.** With 300 nodes in 60 regions and 1,000 row changes a second, the last began to fetch 7.5 s after the heal, and had finished at 12.2 s. In the patch a donor lays out a tree, and relays answer
their waiters at once. We did not time that at this size. Doing the same for empty nodes made two join so closely that the second seat's question overtook the first's decree, and waited 50 ms.

At that size, halves took 21.5 s and 17 returning nodes 9.1 s, with the simulator's default speeds. Nothing was run at 900 nodes.

**An ask that crosses its offer can end the image.** If the donor has just installed a snapshot itself, it takes the repeat for a new asker and starts again. Each node of the asker's region then fetches its own. The patch mends this.

### Why the patch was left out

It fails `writes_within_a_side_stay_quick_while_its_nodes_merge_the_other_sides`, which allows four sides a p99.9 of 100 ms. The system meets that only by luck:

| Excess at p99.9, ms | The test's seed | Three others |
|---|---|---|
| Today | 66 | 1,406; 1,495; 85 |
| The tree and a fixed pace | 281 | 158; 335; 877 |
| Also the crossed ask, and a side just merged holds nothing up | 37 | 142; 152; 156 |
| Also merging all over 4 MiB, on later code | 458 | 158; 2,121 |
| Also following at once | 2,343 | 157; 105; 761 |
| The patch, which does those two only in the first round | 250 | |

In later rounds the nodes of one region fetch different images, which hold different things. We believe that they have pulled different amounts of the next side by then, so the image that was made for
the first does not cover the rest.

## Parts from several peers

We designed a swarm for backlogs and did not build it. Today's swarm takes 2.6 times one link's time when each region has one node, so it would not mend [the open bug](bugs/heavy_data_reaches_many_regions_late.md) either.
A tree in which each feeds two cannot beat twice. The first holder would have to give each part out once before any twice.

Key ranges from several donors would shorten the reading out, but the receiver's CPU is the larger part.

## What to try next

Give a fork the live file's filters, and let it skip indexing the recent versions that it is about to spill. Together they took about a second. [The next entry](calm-reunions.md#what-to-try-next) has the rest.
