# Reunions at the workload's real size

## The problem

Healthy nodes' p99 lag rose 3.6 times beside a returning region, for no known cause. Every gap so far had been written in transactions of 1,000 rows, where
the workload's have 4.5. `experiments/snapshots/apart` now keeps a fleet as it was after a gap of real transactions, so that one gap serves many runs.

All runs had 4M rows in memory, the workload's links, two cores a node and 6,000 row changes a second, and passed the benchmark's checks.

## The limits

These are computed. After three hours a file has 1.4 GB and its image 600 MB. A half's changes are 143 MB.

| Scenario | By the links, s | By a disk of 400; 125 MB/s, s | By two cores, s |
|---|---|---|---|
| One empty node; an empty region; fifty | 3.1; 3.1; 4.9 | 3.1; 10 | 1.5 to pack |
| One node 65M changes behind | 4.8 | 8.5; 27, for chunks, a staged file and the WAL | 2.4 to pack, 2.8 to install |
| A region of three after three hours | 5.3 | The same | The same, and 6 to merge |
| Healthy nodes take that region's 1.1M changes | 1.7 | 6; 19 | 15 of the writer, with nothing left for live writes |
| Two halves | 3.8 | Not computed | 25 on a donor, 18 on the others |

So with these designs, two cores cannot meet 15 s for halves, nor for a backlog beside live writes.

## Why healthy nodes lagged

Three nodes in three regions shared one 8-core virtual machine, and one of them came back with 1.1M changes. One run each, unless two figures are given.

| | Backlog taken, s | Healthy p99, ms (usually 56 to 62) |
|---|---|---|
| As it was: a fixed 50,000 rows a second | 24.8, 24.8 | 723, 764 |
| 30,000 | 39.2 | 932 |
| No pace | 21.0 | 1,706 |
| Room for pushes, smaller spills, a fixed 50,000 | 24.4 | 152 |
| Room for pushes, and an agreed pace | 31.6 | 122 |
| **All three** | 25.3 | 110 |
| The healthy nodes merge a snapshot of changes instead | 8.4 | 2,109 |

A slower pace did not help, so CPU was not the cause. We logged how long each live push waited in the inbox, and each slow batch. There were four causes.

1. **The inbox dropped live pushes.** It refused them once 12 MiB waited, and counted pulled transactions too. A backlog keeps up to 11 MiB there, and the
   region's new writes queue behind it. From then on a healthy origin lost every push that came while an earlier one waited, and had to be repaired by pulls. Now only
   pushes count, and an origin that is nearly up to date has room of its own. This was most of the rise.
2. **Spills of versions** held a commit for 45 to 57 ms, once a second. A spill is now a quarter of the size. We did not measure what the extra level of joins costs flat out.
3. **A bulk edit in the backlog** holds the writer for 55 to 150 ms. One comes every 5 s at this pace, and every 55 s usually. This remains.
4. **Nodes begin up to a second apart**, so a live update of a row from the backlog waits up to 200 ms in the first two seconds. This remains. Here the region owns a third
   of the rows. In a fleet of sixty regions it owns a sixtieth, so such updates should be twenty times rarer.

We had suspected the fourth alone.

## The pace

A node that is behind the pace for over 30% of a second offers nine tenths of what it managed, and one that is behind for under 15% offers a tenth more. All keep to
the tenth percentile of a sample of 16 offers, which neighbours pass on.

| Other ways, none built | Why not |
|---|---|
| Each node asks a few members of its own choice | The fastest node sets the pace for all who read its writes, and some sample is always fast |
| All ask the same few | Each of those needs 900 sessions |
| Offer the speed measured while the writer is behind | Such a spell starts and ends on the pace, so it always measures the pace itself |

## A region on separate machines

Five nodes wrote 63.9M changes and a region of three 1.1M. Each had a 4-core virtual machine, of which the node got two cores. The machines' network tunnel took up to
half a core, from any of the four. Every healthy node also served 1,000 reads a second and the driver's polls.

| | The region, s | The others, s | Their lag p99, ms: usual → during | Reads p99, ms |
|---|---|---|---|---|
| Healthy nodes may [turn to a snapshot](slow-replay.md) | 36, 40 | 35, 46 | 76 → 16,400; 72 → 19,900 | 9 → 11; 7 → 9 |
| They may not; a floor of 25,000 | 30 | 45 | 69 → 176 | 9 → 12 |
| Also two packing threads | 29, 26, 29 | 45, 46, 45 | 72 → 1,285; 311 → 1,713; 75 → 1,014 | 13 → 16; 25 → 17; 16 → 44 |
| **A floor of 15,000**, and a newer broadcast | 36, 35, 36 | 58, 57, 51 | 68 → 160; 272 → 162; 63 → 119 | 8 → 15; 9 → 8; 6 → 11 |

- After three hours an old change must be looked up among millions of spilled versions. These machines then took 20,000 to 35,000 rows a second, and over 50,000 only once the filters
  were built. A floor above what the slowest takes costs its lag a second, so we lowered it, and the backlog takes a fifth longer. When writes pause no pace is kept.
- The region spent 9 to 16 s fetching, 6 to 12 s merging its own changes, and 2 to 6 s installing. In one profile, over half of the install was the kernel handing out fresh memory.
- **The donor's packing set the fetch's pace.** It had only idle time. On an idle fleet a fetch took 6.3 s. Under load it took 13 to 15 s with one packing thread, and 7.5 to 14 s with two.
- **Leaving a slow donor lost 2 to 4 s in each run of the last row**, since all were equally busy, and the second took 15 s. So a donor with several cores now takes half of one if it must,
  and only one that is slow even then is left. That change came after these runs, and is not measured at this size.
- Memory peaked at 215 MB.

One node that was 65M changes behind took 18.0, 15.3 and 22.0 s under load, of which 5 to 6 s were its install. With one packing thread it took 22.9 s.

## Fifty on separate machines

Fifty 2-core machines in ten regions joined eight holders in two. We have one run, in which the load ended about half way: the joiners started late, and that spoilt the two runs after it.
From asking to installed they took 10 to 25 s, and half took over 20 s. Each had an offer within 3 s, and installed in 0.1 s. In several regions one node had the image after 10 to 13 s
and the rest of its chain after 20 to 24 s. So a chain goes at the pace of its slowest node, whose two cores also ran the tunnel. The holders' worst second had a p99 of 76 ms, against 65.

On one quiet 32-core machine, `waves.sh` took 18.8 and 16.4 s for fifty, where it had taken 20 to 21.

## Two halves

Each half was one node, which wrote 32.5M changes, so each was both donor and receiver. They had cores of their own at high priority, on a machine with a load of 60 to 120.

| | Caught up, s | Memory, MB | Longest write, s |
|---|---|---|---|
| Two cores each | 39.0, 38.7, 34.1 | 169 | 4.5 |
| Four | 28.9 | 163 | 4.2 |
| Two, with writes paused | 29.0, 34.3 | 129 | |

**So on two cores this reunion can break the promise of 30 s.** One more such run, under a profiler, took 50 s; its donor stood nearly still for 20 s, and we did not find why. No test shows this, since it depends on the machine's speed. The changes have 235 MB before compression.
A node spends 13.5 CPU-seconds reading them out, 11 judging the other side's, 18.5 writing them and 4 installing, and no function has over 3% of that.

## The figures in full

Eight nodes in two regions hold 4M rows in memory, on 32 quiet cores, under the workload and its links. Empty nodes join in three waves: one node, a new
region of six, and fifty in ten regions. A wave ends when its last node answers. All 65 nodes share the cores, which slows the fifty.
In two runs the waves took 4.8, 9.3, and 18.8 and 16.4 s. Beside the fifty, the eight nodes' p99 went from 56 to under 80 in the median second, and 108 in the worst. A third run was
stopped at 130 s with no figures, where these took 108 and 116 s in all.

```sh
experiments/snapshots/waves.sh meshrow /dev/shm/waves    # twice: the first call loads the rows
```

The other scenarios follow a gap of 65M changes, written in transactions of their real size. Nodes have two cores and keep their files in memory.
[`experiments/snapshots/apart`](../experiments/snapshots/README.md#a-reunion-after-a-long-gap) runs them, and [the journal](backlog.md) has the phases and limits.

| Scenario | Machines | Caught up, s | Most memory, MB | Healthy p99, usual → during: lag; reads |
|---|---|---|---|---|
| One node behind | Virtual, with holders on their own | 18, 15, 22 | 171 | About 80 in the median second, and 187 to 313 in the worst |
| A region of three, cut off | One virtual machine each | It: 36, 35, 36. The other five: 58, 57, 51 | 215 | 68 → 160, 272 → 162, 63 → 119; 8 → 15, 9 → 8, 6 → 11 |
| Fifty empty; one run, half of it under load, and only the eight holders checked | One virtual machine each | 25 to install | 82 when ready | 76 in the worst second, against 65 |
| Two halves of one node each | One busy machine | 39, 39, 34; with writes paused 29, 34 | 169 | |

All miss their times. The first two were measured before donors got half a core to pack with. Halves are bound by CPU, and **on two cores can take longer than the 30 s that is promised**.

## What to try next

1. **Halves.** A donor that merges too is the last to finish. It could send its changes, and then take pages from a neighbour that has merged. A fork reads its pages by system calls, which is about a seventh of the CPU.
2. **The region's install** writes every page while writes wait. Written past the file's end beforehand, as an empty node's are, they would need only a small commit.
3. **Its merge** could begin before the last page has come.
4. **The backlog** would be cheaper if the filters of spilled versions were built while the region is away. Sending its bulk edits through a fork would end the third cause.
5. **A chain** could pass round a node that has fallen behind its own source.

## Emptied nodes that never came back

The `empty` scenario on a new fleet of seven hung in 2 of 12 runs. Both fleets had six voters, since the last node had answered but was not yet seated when three
were emptied. Half of the voters were then lost, and the fleet rightly asked for force. The benchmark now waits for the seats before it empties any node.
