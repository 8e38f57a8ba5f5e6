# Reunions whose cost follows the rows that differ

**In short.** After a partition, nodes replayed every transaction that they had missed, which could take longer than the promised 30 s. A node now estimates whether replaying or merging a snapshot of the changed rows is quicker. Nodes of one side show a merge together. Three sides then matched in about 9 s.

## The problem

A split into three sides with only 1.5M changes took 31 to 37 s to heal, and 30 are promised. Nothing was slow by itself. Each side's log was under
the line of 16 MiB plus a twelfth of the file, so nodes replayed it, at the [agreed pace](backlog.md#the-pace) of 50,000 changes a second. Healthy nodes took a
returning region's 1.1M changes in the same way, in 25 s.

They replayed because [merging had been tried](backlog.md#why-healthy-nodes-lagged), and had cost a p99 lag of 2 to 20 s. That had two causes. An install stopped the
writer for seconds, which [writing ahead](large-work.md) has since ended. And a node that had merged built on rows that its peers still lacked.

## The limits

| After 65M changes to 4M rows | By the links | Keys to merge | CPU to read out; to merge and install |
|---|---|---|---|
| Healthy nodes take a region's 1.1M | 0.5 s | About 0.7M | 2; 4 s |
| Two halves | 3.8 s | 5M | 8; 20 s |
| One node or a region, by pages | 5 s | Its own only | 2.4; 3 s and more |

The CPU is scaled from [the steps below](#the-cost-of-a-key), on a busy machine. So halves cannot meet in 10 s on two cores until a key costs about half as much again.

## One planner

It estimates both ways in bytes of log that would take as long, and times the writer and the link. A shortage of CPU therefore moves neither against the other.

| Tried | What happened |
|---|---|
| Whichever way is quicker | Not built. Replays of a few seconds would all ask for donors, so one that ends within 7 s is left alone |
| Counting live writes' share of the writer against the replay too | Pushes that had queued during a cut looked like load, and 6 s of replay became a snapshot. Only the snapshot is charged now, twice, since its draft follows the log |
| Speeds alone, with no rule of size | A node replayed 110 MB of blobs, rightly by the clock. But a log that long is about to be cut, so size still decides that case |
| A further snapshot at once whenever a log lacks something | With four sides, nodes took one small image after another from their neighbours. Only a peer whose summary has much to give now counts, and 40 nodes need 14 images |
| A signal of the CPU's run queue from the host | Not built, since the estimate turned out not to need it |

The donor chooses between pages and changes, since only it can look. It used to go by counts of transactions, and once sent 195 MB of pages for a few seconds
of writes. It now samples 3,200 entries of its versions.

## Showing a merge together

Simulated: 40 nodes in four regions, one run each. The figures are the excess within a side, in ms.

| | p99 | p99.9 |
|---|---|---|
| A region of 0.4M changes; each node shows its merge when it has it | 295 | 1,388 |
| A region of 8M; drafts wait for nine in ten | 4.0 | 17 |
| The same, and the news names a donor | 3.7 | 4.5 |
| Halves of 1.5M, with all of that | 40 | 605 |
| Also, no backlog is taken while the planner is still sizing it up | 17 | 402 |
| Also, the other side's live writes no longer count as waiting for the backlog | 4.7 | 432 |
| Also, a summary is kept until its origins are free to be pulled | | Under 100, by the test |

Before the news named a donor, some nodes asked only neighbours that had nothing, and began 7 s late. A region also fetched two images, because the other side's rumours
had its own nodes down for dead.

| Not built | Why not |
|---|---|
| The donor gives the word to those who share its image | Regions of one side have different donors |
| Everyone shows it on a whole second of the fleet's clock | Whoever misses one is a second late |
| Reusing the offers of a pace, with zero for "not yet" | Sides would wait for each other, and one round could not be told from the next |

## The cost of a key

`cargo run --release --example merge` merges one stopped node's changes into another's file. These halves had 2M rows and 24M changes, which gave 99 MB. Figures are CPU-seconds, one run
each, on a machine with a load of 55 to 100. One program's `read` took 2.8 and 3.6 s in two runs, so only large steps mean anything.

| | Read | Fork and sort | Judge | Write | Indexes | Install |
|---|---|---|---|---|---|---|
| No allocation for a key, and keys compared by prefix | 4.7 | 0.7 | 4.3 | 6.7 | 2.2 | 1.0 |
| Also rows read straight from pages | 2.8 | 0.5 | 2.8 | 6.5 | 2.1 | 0.8 |
| Also rows and indexes written straight into pages | 3.6 | 0.7 | 2.8 | 3.2 | 1.4 | 0.7 |

The code before the first row was not timed on this input. The last two rows need `--direct-apply`. No function now has over 6% of the time.

We kept the stream's format, which has cells and not whole records. Records could be copied into new leaves with no search, but a one-column update of a wide row would cost a kilobyte.

## On real processes

Six two-core nodes with 600,000 rows on disk were split three ways for 1.5M changes, on a quiet 32-core machine, with seeds 9141 to 9143. Both fleets ran at once, and kept the disk 95% busy.
The program ran its merges at a lower priority than live work.

| | Copies match, s |
|---|---|
| Pages written directly | 9.3, 8.8, 8.1 |
| `--direct-apply=false` | 10.5, 10.1, 9.4 |

The longest write took 420 to 555 ms, and a node's memory reached 202, 266 and 272 MB. **There is no paired baseline**: all three runs of the third release outlasted the 130 s that we allowed
for a whole run. The 31 to 37 s above are from another setup.

A region's return was timed only on the busy shared machine, and before merges had that priority: 1M rows, a gap of 4.4M changes, and 1.1M made while away.
It took 6 to 15 s with pages written directly, and 15 to 16 s without. **Healthy nodes' p99 lag was 1.5 to 1.9 s**, because the writer lacked CPU beside the merge.
Neither 65M changes nor 900 nodes have been timed since this work.

## Ways that went

- A missed schema change forced pages. The file now keeps its last 256 changes, and they travel with the rows.
- An image of pages could be read for its changes and merged into the node's own file. With the schema's history, the image can always be the draft.
- A member that was starting always got pages, however little it lacked.

## What to try next

1. Rebuild each leaf once for all of its changes, and judge in the same pass. Today a key is searched for twice and its record decoded three times.
2. Merge all sides' images into one draft. Each round now rebuilds the indexes and installs again.
3. Read out and judge key ranges on several threads.
4. Carry images and backlogs through [the swarm](swarm.md), which would replace chains, detours and places. Key ranges from several donors are from several moments, so they would also need the log between those.
5. Write an image's pages ahead while they arrive.
