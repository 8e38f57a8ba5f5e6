# Sparing healthy nodes in a reunion

**In short.** When a partition healed, writes between nodes that had stayed together were delayed by seconds. Those nodes took in the other side's rows at different times, and then built on rows that their peers lacked. They now take the same rows, and show them at about the same moment. That cut the p99 delay to under 0.3 s, but made catching up no quicker.

## The problem

While a side merged another, writes between its own nodes took 1 to 4 s at p99. The target is 50 ms of excess. [An earlier patch](merging-in-step.md) failed a test of four sides, which the product passed on one seed only.

## One reunion, second by second

Halves meet after 65M changes on 4M rows, under 6,000 row changes a second. The node has two cores and its files in memory. These are the old code's CPU-seconds, from one profile.

| Seconds | What | CPU |
|---|---|---|
| 0 to 16 | As donor, it reads out 277 MB of changes | 9.3 |
| 0 to 2 | It forks its file, and spills the recent versions | 0.8 |
| 2 to 19 | It judges and writes the other half's 213 MB | 6.0 and 7.5 |
| 19 to 22 | The draft follows the log, and is written ahead | 2.9 |
| All along | Live work | 0.6 a second |
| 22 to 30 | After the install, the writer is 60 to 80% busy | 5.7 |

Both cores are nearly full until second 19, so overlapping stages cannot gain much, and we did not shorten the merge. **The harm to healthy nodes came after the install.**

## What changed after the install

Each row is one run of those halves, on a busy machine.

| Code | Healthy p99 excess, ms |
|---|---|
| Before | 4,246 |
| What the other side pushed during the merge takes turns with live writes | 1,892, with a stall of 1.8 s on all nodes at once that we put down to the machine |
| The draft takes those pushes, as its *sequel* | 337 |
| Small batches share a step of a join of versions | 13, which later runs did not repeat |

**The sequel.** One node needed 3 s for the 25 s of pushes that had queued, and another 6 s. Whichever is ahead builds on rows that its peers lack. We considered a common pace, but one that all could keep would double the other side's wait. A draft takes them in bulk, so the side is level when it installs. It costs 1 to 2 s of the merge's thread, and the writer's pause at the install grew from about 130 ms to 150 or 250. We believe that is the log taking them.

**The join.** We had blamed the queued pushes for the busy writer, and it was as busy without them. A merge adds a large run of versions, which starts a join. Every batch then moved at least 64 KiB of it, however little it wrote.

Clients also waited over a second after an install. We inferred that backpressure took a side that installs together for a fleet that is late, so such nodes no longer count. Waits of 0.6 to 1.3 s remain, so that was at most a part of it.

## Old against new

Three nodes, two of which stay. Each pair of runs was made in turn, with new seeds, on pinned cores of a machine whose load was about 100. Old is 93108e88, and neither build has LTO. The gaps are those on which we worked.

| | Old | New |
|---|---|---|
| Halves: healthy p99 excess, ms | 3,318; 547; 678 | 173; 263; 167 |
| Longest acknowledgement, ms | 1,512; 2,075; 2,178 | 1,269; 909; 631 |
| All have caught up, s | 20.1; 19.0; 20.1 | 18.3; 21.8; 18.2 |
| Most memory, MB | 297; 228; 310 | 246; 294; 307 |
| A region, after 25M changes: healthy p99 excess, ms | 947; 190; 242 | 115; 190; 77 |
| It has caught up, s | 14.2; 12.5; 12.3 | 14.9; 12.2; 11.5 |
| The others have, s | 7.3; 10.7; 7.8 | 8.5; 8.1; 8.2 |

```sh
meshrow bench halves --nodes 3 --regions 2 --rows 4M --gap 65M --keep DIR --node-cores 2 --back-at 5 --duration 34 --digests --no-strict --sample-every 5
```

## Keeping a side in step

Figures are the traffic simulator's excess at p99.9, in ms. The first table has four sides of one region each.

| Code | Seeds over 100 ms | Median | Worst |
|---|---|---|---|
| Before | 10 of 12 | 1,250 | 3,132 |
| The earlier patch | 11 of 12 | 600 | 2,708 |
| Also the five changes below | 1 of those 12, and none of 30 others | 28 | 135 |
| Also the sequel | 1 of 30 further seeds | 5 | 845 |

The seed that gave 135 has a bulk edit, and gives 137 with no partition. The one that gave 845 is not traced: `--scenario split --sides 4 --gap 4000000 --nodes 40 --regions 4 --rate 1500 --rows 40000 --seed 210`.

We made these five together:

- An image reaches back 10 s and a sixteenth of the gap. It no longer repeats a side that its asker has just merged.
- A node that asks its region who has an image names the last round's. Before, all offered that one, and several nodes then went abroad at once.
- Nodes follow their side's merge in later rounds too.
- A node whose peer has built on a side that both have just merged pulls from that peer at once, whatever other pulls are under way.
- Backlogs stay held between rounds.

The earlier guess was that the first would be enough. With the first two alone, on the old code, all 12 seeds were over 100 ms.

**Sides of several regions** also chose different donors, and so showed different sides. They now take 0.6 s to agree on one, if there may be several. With three sides of four regions, six seeds fell from between 24 and 2,125 to between 17 and 24, and took about 1.3 s longer. Further seeds showed three more faults:

| Fault | Fix |
|---|---|
| A relay that began its next round dropped an image that a far region was still fetching | It keeps that one too |
| A far region was over 3 s behind, on new connections | A draft waits for up to 8 s |
| After a heal, neighbours come from other sides and pass no news on | Nodes also tell their first neighbours |

## At larger sizes

These are simulated, with one seed each and 600 row changes a second. The simulator takes a merge's speed as given, and charges the writer nothing for it.

| Case, at 900 nodes | All have caught up, s | Healthy excess at p99 and p99.9, ms |
|---|---|---|
| Fifty return after three hours | 9.5 | 5.4; 78 |
| A region returns | 12.0; the others 9.5 | 5.2; 6.8 |
| Halves | 26.6 | 5.4; 42 |
| One transaction of 220 MB, at 100 row changes a second | 6.1, where one link needs 5.9 | 5.2; 5,463 |
| Three sides, after 6M changes | 28.9 | **85; 4,418** |

The region ran before the sequel was built. The three sides made 598 images, so at that size they did not agree on their donors. Each origin had only about 66 transactions there, and a gap counts as a cut from 65.

Ten sides ran only on 60 nodes, with 3M changes. Two seeds took 23 and 22 s, against 21 and 18 before. Their p99 excess was 4 and **927** ms, against 1,280 and 4,906.

## A mistake that real machines found

Merging sooner and following others took any lag of 5 s for a cut. In [a burst on 900 machines](bad-hour-at-900.md), 554 nodes that had never been cut off began merges. Now a node does neither for 30 s after live writes have strained its writer, and follows only across a gap of 20 s. In the simulator's `starved` scenario, 14 merges became 2, with the same lag. It has not been run on machines again.

## Disk

Merging a node's own writes into an image of pages kept each changed page three times, where the check for room counts two. Counting the third would have refused nodes that had room before. So the image now frees the pages that the merge has replaced. A file system that cannot punch holes still needs the third copy.

## Not done

- **Parts from several peers,** for backlogs. Those over 4 MiB now come as snapshots while others write, but [the open bug](bugs/heavy_data_reaches_many_regions_late.md) stands.
- **[A hole in a burst](fleet-size.md#what-is-left)** still costs 2.1 s at p99, and closes by about 0.5 s a second.
- **The direct install stays.** Without it an empty node would need 2.5 times its donor's file besides its own, and would write each page three times. The agreed pace of a replay and its messages are gone.

## What to try next

1. Trace the three sides at 900 nodes, seed 210, and the ten sides (`--sides 10 --nodes 60 --regions 20 --rows 400000 --gap 3000000 --rate 600 --seconds 36 --seed 42`).
2. Find what holds clients after an install. The checkpoint then takes most of a core for 3 s, at normal priority.
3. Shorten the writer's pause at the install, which is about as long as the p99 that is left.
4. Ten seconds on two cores needs half the CPU. The profile is flat, so that means another stream: whole pages of a table where only one side has changed it.
