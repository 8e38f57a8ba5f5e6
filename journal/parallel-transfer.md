# One image over many links

## The problem

A cut-off region took 30 s to return, 19 s of it for 565 MB of pages on one node's link, though both regions had many nodes. And at 1 Mbit/s a
transfer stopped at about 28% and began again. [Catching up by snapshot](catch-up.md) has the design that this builds on.

## The limits

A link carries 125 MB/s, of which 37.5 may leave the region. The default budgets are 100 and 30. An image of 4M fresh rows is about 390 MB (13 s at 30 MB/s),
of a file of 850 MB. All of this table is computed.

| Scenario | What binds | By the links, s | By the budgets, s |
|---|---|---|---|
| One node, with a peer in its region | Its own link | 3.1 | 3.9 |
| An empty region, over one link | The part that may leave a region | 10.4 | 13 |
| An empty region, over four links or more | The donor's whole link | 3.1 | 3.9 |
| A region after three hours, 565 MB | The same; its merge and install add 8 s | 4.5 | 5.7 |
| Fifty in ten regions, of which seven have no data; 15 nodes in the other three | 2.7 GB must leave over 15 links, and a donor may feed two regions beside its own | 4.9 | 6.1 to 12 |
| Two halves, 150 MB of changes each way | The merge, 13 s | 1.2 | 1.5 |

An empty node writes 850 MB of pages and 390 MB of chunks. That keeps up with its link only on a disk of 400 MB/s, and takes 10 s on one of 125 MB/s. The runs below
were in memory, and say nothing of that.

## Options

| Way | Verdict |
|---|---|
| Parts from several donors | Not possible for pages: two donors' files hold the same rows in different pages. Key ranges would do, but each would be from another moment, and [rows lost to pages](catch-up.md#pages-or-rows) |
| Each of the region's nodes fetches a stripe, and they swap | Not built. The one donor's far link still binds, so its neighbours must store stripes too, and each node needs several sources and a shelf with holes |
| **Detours: a chunk goes through a neighbour of the source and one of the receiver** | Chosen. The neighbours keep no state, the chunk's sum already covers every hop, and chains, resuming and merging stay as they were |

Only the last was built, so the choice rests on reasoning. Detours took a new region from 17 s to 9. We put all of that down to them, since the
fetch fell from 13 s to under 5, and the replay of what came meanwhile from 2 s to 0.7.

## A slow link

The receiver asked again for everything after a second without a chunk, and at 1 Mbit/s a chunk takes two. Each request queued another window of copies, until
none that was new came for 20 s, and the receiver went to another donor. A longer timer would only move the rate at which that happens. Now no timer declares a loss: a path keeps its order, so the
source sends a probe behind its chunks, and the probe's receipt shows which are lost. The same receipts pace each detour, and show when one falls behind the others.

| 4.4 MB at 1 Mbit/s, where the limit is 35 s; one run each | Took | Sent | Images |
|---|---|---|---|
| 0.1.0 | Unfinished after 100 s | 40 MB | 3 |
| With probes | 37 s | 4.4 MB | 1 |

The limits on a source's silence also grow with the time that a new start would waste.

## What a join costs now

`experiments/snapshots/waves.sh`, alternating 0.1.0 and commit 23a0112 on one quiet 32-core machine. The second has all of this version's work until then, and not only the above.
[The record of past runs](past-runs.md#joining) has the totals.

| Phase, s | 0.1.0 | Now |
|---|---|---|
| One node: to an offer; fetch; replay | 0.04; 3.8; 0.2 to 0.4 | 0.24; 3.6; 0.3 to 0.4 |
| One node, from its start to its first answer | 4.4, 4.6, 4.4 | 4.8, 4.9, 4.9 |
| A region's first node: to an offer; fetch; replay | 0.5 to 0.6; 13.0 to 13.2; 1.6 to 2.1 | 0.7 to 0.9; 4.6 to 4.8; 0.7 to 0.8 |

- A donor's extra read of its file, to blank deleted values, costs 0.17 to 0.19 s when it is quiet. It would be a whole read from the disk for a file that is not cached.
- Checking pages costs nothing that shows, since the budget still sets the pace.
- One node is 0.4 s slower. Its snapshot accounts for about 0.1 s of that, and the rest lies outside it. We guess admission, and did not measure it.
- **Fifty did not clearly gain**: 20 to 21 s, against 20, 24 and 33. We timed only the last of them, and kept none of their logs. Either
  regions that share a donor share its budget, or 65 nodes filled the 32 cores. Separate machines would tell.
- A whole run, with the final `meshrow verify` of 65 nodes, took 2,070 CPU-seconds where 0.1.0 took 1,080. We did not find where.

## What we got wrong

- A donor also served as another source's helper, and so sent over two copies. It now lets no detour open through it.
- A path was probed only while the client lacked something that had been sent. Had its last receipts been lost, its window would have stayed full for good. We found that by reading.
- A receiver named its helpers once, when it asked. Nodes that start 0.2 s apart do not all know each other by then, and on a quiet machine a test's region got one detour where it
  could have had three. The receiver now names each neighbour that turns to it later. The figures above are from before that.
- A test emptied three nodes of six, and hung once joining became a decree. Six nodes are six voters, and three are no majority. Letting them
  decide would let two halves each go on alone, so that fleet needs force, as another test now shows. `experiments/snapshots/join.sh` empties most voters too, when it is given many joiners.

## Later findings

- **An offer could outlast its asker.** It has the donor's whole ledger, up to 400 KB, and was sent again for each request, three times a second. The asker gave up after 2 s without one, so
  at 1 Mbit/s a large fleet could not be joined. Repeats now double their distance, and the requests between them get a short answer.
- **Under 105 kbit/s the first chunk outlasted the limit on a stall.** Doubling that limit failed, since the next offer queued behind the old chunks. The source now says that chunks are on their way, and then has ten minutes for each.
- **A probe could overtake its path's chunks**, which wait for the thread that packs them, and so show them as lost. It now takes the same queue. We found that by reading, and no test stages it.
- Chunks now go from the thread that has them straight to the transport. They still arrive through the engine, which checks their fleet. We did not measure the gain: all of that thread was a third of a core on a donor, with encryption.

[Reunions at the workload's real size](backlog.md) has what became of items 1 to 5 below.

## What to try next

1. **Fifty, on separate machines.** Log each node's source and rate. If shared donors bind, let a source that already feeds a far client refer the next to an idle
   donor before it accepts one that insists, since with detours one client fills its link.
2. **A region that was cut off** has not been measured with detours. Its 19 s on the link should become 6 to 9 s, as one thread packs a file of 1.4 GB, and so the whole 17 to 20 s. To reach 15, pack on two
   threads, and merge each of its own changes as soon as the pages that it needs have come.
3. **The backlog's pace** is a fixed 50,000 row changes a second, so healthy nodes need 22 s for a region's three hours. At 13 µs each, no pace gets under 14 s, and that leaves live changes
   nothing. So the target needs a faster apply first. Then let each node put the rate that it can spare in its summaries, and have all keep to the tenth percentile, never below a floor.
4. **Healthy nodes' lag** rose 3.6 times beside a returning region, and we have not found why. It does not rise beside an empty region (57 ms in the median second, before and during), which points away from the transfer and at the backlog.
   We suspect live updates of rows that the backlog inserts: nodes begin it up to a second apart, and such an update waits on each that is behind its origin. Count the time that live transactions wait for a
   backlog's, and compare a gap that has no inserts.
5. **A donor that packs slowly** is not left; only a slow path is. The source knows which it is, because its client is waiting for a chunk that is not yet packed. It could refuse in its first seconds.
6. **Chunks still pass through the engine**, and are copied twice more for it. One node's fetch is at its budget all the same, so the gain would be in CPU, and in a relay's lag.
7. **A seal during a transfer** made a running node refuse the whole image, which was safe but wasted the transfer. The node now holds seals back until the transfer ends, as a slow network could. The cost is that later writes of the seal's author wait too, on that node alone. Withholding its reports would not do, since those from before the heal can complete a seal.
8. The extra read could run on several threads, or after the offer, for at most 0.2 s.
