# Past runs

These are the detailed tables of earlier runs, with their hardware and commands. [The manual](../docs/performance.md) has today's figures.
Here "now" means a commit between 0.1.0 and 84830e1, and a target is the one that held when the run was made.
Delays between regions are modelled, except on [real links](#real-links).

## Six nodes

Commit e90f72d and the third release ran alternately, three times each, on an idle machine with 32 AMD EPYC cores and one disk. Six nodes in three regions had two
cores each and 1M rows. That is a quarter of the data that the targets are set for, and the runs are short. Ranges cover all three runs.

In [the bad hour](../docs/internals/benchmark.md#the-bad-hour), one node has a third core and answers 20,000 reads a second. The targets are a p99 lag of 250 ms, except in the split, and a p99 of 2 ms for reads.

```sh
meshrow bench bad-hour --nodes 6 --regions 3 --rows 1M --node-cores 2,3,2 --large-rows 250k --gap 200k --phase-secs 4 \
  --beside-sqlite --observe fra,iad,sin --read-nodes 1 --read-rate 20k --digests --settle 100 --seed 8841   # and 8842, 8843
```

| Phase | Small writes' p99 lag | Third release | Longest acknowledgement | Third release | Reads' p99 | Third release |
|---|---|---|---|---|---|---|
| Calm | 119 to 121 | 120 to 122 | 27 to 29 | 22 to 59 | **6 to 10** | 4 to 5 |
| Burst | **1,925 to 2,490** | 2,126 to 3,737 | 147 to 313 | 1,154 to 1,844 | **153 to 400** | 45 to 79 |
| Backfill | 123 to 132 | 721 to 834 | 23 to 83 | 2,014 to 2,152 | **18 to 92** | 15 to 24 |
| Mass delete | 122 to 165 | 964 to 1,517 | 30 to 61 | 2,533 to 3,119 | **43 to 147** | 35 to 143 |
| New index | 150 to 166 | 835 to 1,762 | 57 to 105 | 754 to 974 | **46 to 289** | 9 to 13 |
| Retry loop | 135 to 138 | 1,329 to 3,437 | 18 to 67 | 59 to 235 | **9 to 77** | 7 to 13 |
| A node dies in a burst | **661 to 1,831** | 1,353 to 2,688 | 82 to 195 | 850 to 1,262 | **79 to 297** | 18 to 25 |
| Split | 4,520 to 7,429 | 9,739 to 12,341 | 67 to 117 | 414 to 1,562 | **59 to 147** | 18 to 25 |

Bold figures miss their targets. Reads are slower than in the third release, and the cause was [traced later](quick-reads.md#why-20000-reads-a-second-waited). With 600,000 rows in memory and few reads, a burst's lag
[was 184 to 274](fair-by-cost.md#figures).

The other runs are those of [`meshrow bench targets`](../docs/internals/benchmark.md), cut to 2 to 5 s.

| Measure | Target | Third release | e90f72d |
|---|---|---|---|
| Excess in the calm phase, p50; p99 | 6; 15 | 4.4 to 4.6; 19 to 40 | 4.1 to 4.2; **20 to 26** |
| Longest excess beside a large statement or an index | 150 | 919 to 2,700 | **90 to 398** |
| A large statement is everywhere, against bare SQLite | 2× | 12 to 18× | **8 to 17×** |
| p99 lag in 100,000 rows/s for 5 s. The driver was late in half of the runs | 250 | 4,102 to 5,753 | **2,802 to 3,285** |
| p99 lag in 30,000 wide rows/s for 3 s, on four cores and 20,000 rows | 1,000 at 50,000 | 2,528 to 3,204 | **2,450 to 3,436** |
| CPU for a peer's row, µs: at 6,000 rows/s; flat out | 35; 8 | 43 to 57; 12.8 to 15.7 | **52 to 57; 9.8 to 11.4** |
| CPU for a node's own row, µs | 25 | 65 to 67 | **64 to 68** |
| Rows merged through SQL, in the burst and with wide rows | | All | Under 0.05% |
| Loading 400,000 rows on three nodes, s | 15 for 4M | 8.1 to 10.5 | **8.8 to 10.0** |
| Disk writes for a row change, KB | 2 | 2.4 to 2.6 | **2.8 to 2.9** |
| Memory in the burst, MB | 256 | 133 to 141 | 139 to 160 |

## The full-size run

This run is of version 0.1.0: 900 nodes in 60 regions, with 4M rows each and 6,000 row changes a second, for 320 s at commit cc20027. **They ran on 620 virtual machines**, as many as
could be had: 346 with one AMD EPYC core and one node, and 274 with two cores and two nodes (three on six of them). The network is
tunnelled in software, which costs a node's core about 100 µs a packet and adds 2 ms to a round trip. Processors differ by up to a factor of two.

Every check of `meshrow bench` passed. All 900 held every write 0.8 s after the last, and their digests matched. The promise checker, on 13
of the nodes, found no violation. The region was cut off by the links file. [The journal](separate-machines.md#growing-to-900) has the
smaller runs, one of which failed.

Times are in ms, among the nodes that no fault touched; writes to or from the cut-off region took up to 49 s. Lag is seen on 14 nodes in 14 regions, and its floor at p99 is 132.

| Phase | Over after | Lag p50 / p99 / maximum | Worst node's p99 | Acknowledged p99; strict |
|---|---|---|---|---|
| Steady, 60 s | | 127 / 222 / 623 | 352 | 63; 83 |
| 45 are killed, 14 main relays among them | | 128 / 289 / 848 | 597 | 41; 74 |
| They start again | 7.3 s | 129 / 290 / 711 | 483 | 101; 123 |
| A region is cut off | | 126 / 209 / 338 | 255 | 56; 69 |
| It is healed, 45 s later | 14.3 s | 128 / 306 / 1,285 | 829 | 86; 124 |
| 50 empty nodes join, in 50 regions | 21.2 s; median 9.6 | 126 / 213 / 523 | 381 | 71; 79 |
| A column is added to 1.2M rows | 1.7 s | 124 / 185 / 272 | 196 | 49; 60 |
| An index is built on 100,000 rows | 0.7 s | 127 / 545 / 931 | 858 | 147; 218 |

![Lag through the run](run-lag-0.1.0.svg)

The likely cause of the missed lag and acknowledgements is CPU: on these machines a relay's packets take from half of its core to all of it.
With cores to spare, that version stayed within 35 ms of the floor.

On each of 805 nodes a local proxy made 200 reads a second, 52 million in all, and every answer was right. The median node's p99 was 2.8 ms, and
the worst's 31. While the 50 joined, the median node's rose from 2.3 to 3.0 at most. The driver's own reads cross the tunnel to the observed nodes,
and their p99 went from 55 to 65 ms.

![Reads through the run](run-reads-0.1.0.svg)

| Each node, over the whole run | Median | Most |
|---|---|---|
| CPU for a row change, µs, the proxy's reads included (while steady: 30, 57) | 32 | 63 |
| Bytes received for a row change | 56 | 68 |
| Sent, Mbit/s | 0.3 | 33 |
| Bytes to disk for a row change, with dirty pages kept for ten minutes | 1,830 | 2,200 |
| Memory, MB | 115 | 170 |

A separate run on the same fleet offered 60,000 rows/s for 10 s, and passed its checks. Lag was 1.9 s at p50 and **19 s** at p99, and the slowest
observed node had drained it 24 s after its end. The median node took 17 µs a row, so the burst alone needs its whole core.

[`experiments/machines`](../experiments/machines/README.md) has the commands. The burst was `drive bench all --skip-load --duration 25 --burst 5:10:60k`.

## Broadcast

Lag runs from when a write was due until another node can read it. *Excess* is lag less the network's delay for that pair, and the floor is that delay at p99, 122 to 135 ms. [How it works](../docs/internals/broadcast.md), and [where the milliseconds go](three-planes.md#where-the-milliseconds-go).

### Simulated

Real engines and encoded bytes in [`meshrow-traffic`](../docs/internals/simulators.md#the-traffic-simulator): 60 regions, 6,000 row changes a second, one run of 2 to 12 s each. Bytes count all traffic, with IP's headers. CPU is the model's cost for packets and wake-ups alone. Real processes [add about 1.5 ms at p50 and 4 at p99](three-planes.md#the-simulator-against-real-runs).

| Nodes | Excess p50 / p99 / p99.9, ms | Lag p99 over the floor, ms | Bytes a row: median, worst node | CPU a row, µs: the same | Frames a second into a node | Busiest sender, Mbit/s |
|---|---|---|---|---|---|---|
| 100 | 4.8 / 8.1 / 10.1 | 5 | 112, 122 | 4.8, 18.7 | 1,694 | 35 |
| 300 | 5.0 / 8.2 / 9.8 | 5 | 60, 118 | 4.2, 9.9 | 1,034 | 14 |
| 900 | 5.1 / 8.3 / 9.7 | 5 | 57, 123 | 2.6, 8.4 | 529 | 35 |
| 2,000 | 5.5 / 8.9 / 10.5 | 6 | 62, 137 | 2.6, 9.2 | 387 | 40 |

The worst node is a spare entry, which gets each write twice. So is the median one of 100. At 900 nodes, p99 is 6.9 ms inside a region, and 8.2 or 8.3 at every other distance.

| `--scenario` | Fleet | Excess p50 / p99 / p99.9, ms | Worst node's p99 of lag | Maximum lag |
|---|---|---|---|---|
| `loss`: 1% between regions | 900 | 5.2 / 11.2 / 14.3 | 146 | 560 |
| `kill`: 5% of the nodes, the next 10 s | | 5.1 / 8.6 / 21 | 148 | 675 |
| `freeze`: the same | | 5.1 / 8.6 / 16 | 148 | 646 |
| `freeze`, in two runs that drew a bulk edit | | 5.1 / 38, 40 / 90, 92 | 148, 149 | 807, 1,432 |
| `freeze --loss 1`, two runs | | 5.1 / 12.5, 12.7 / 17, 18 | 148, 177 | 1,668, 1,688 |
| `bulk`: an edit of 5,000 rows, and the next 3 s | | 5.3 / 73 / 203 | 186 | 455 |
| `hot-origin`: the busiest node sends 48 Mbit/s | | 6.5 / 11.0 / 13.1 | 145 | 148 |
| `burst`: 3 s, in which the busiest node sends 83 Mbit/s | 300 | 26 / 41 / 46 | 173 | 190 |
| `steady --local-loss 1` | 300 at 1,500 rows/s | 3.7 / 10.4 / 14.5 | 148 | 156 |
| `large`: 10 MB among small transactions | | 3.9 / 88 / 308 | 204 | 2,180 |
| `triangle`: two regions meet only through a third | | 3.6 / 7.4 / 299 | 1,233 | 1,730 |
| `deaf`: 5% send but cannot hear | | 3.6 / 13.3 / 295 | 619 | 1,864 |
| `rolling`: ten restarts a second | | 3.6 / 11.6 / 146 | 146 | 561 |
| `uneven`: regions of 1 and 200 | | 3.6 / 7.1 / 8.5 | 146 | 149 |
| `unlabelled`: no regions given | | 114 / 294 / 366 | 451 | 466 |
| `freeze-third` | | 2.9 / 470 / 1,227 | 1,653 | 2,416 |

The model's writer applies a large transaction in one go, so a bulk edit holds up small ones for 75 ms on every node. Most of these runs are from before relays opened their next links ahead, which may account for maxima near 670 ms.

### 300 processes

60 and 300 processes on one quiet 32-core AMD EPYC virtual machine, with the data on tmpfs, so syncs are free. The two versions ran alternately, three times each, for 6 to 8 s. Every run passed its checks, and so did the promise checker beside it. CPU includes the link shaping, and is from before commits were made cheaper. Bytes leave out IP's headers.

| Fleet | Version | Excess p50, ms | p99 in each run | p99.9 | Bytes a row: median, worst node | CPU a row, µs: the same |
|---|---|---|---|---|---|---|
| 60 in 30 regions, 6,000 rows/s | 0.1.0 | 38 | 117, 122, 125 | 138 to 141 | 52 to 56, 102 | 19 to 21, 45 |
| | Now | 6.0 to 6.1 | 11.6, 12.0, 49 | 18 to 252 | 60 to 68, 117 | 40 to 42, 71 |
| The same with 1% loss | 0.1.0 | 42 to 46 | 208, 233, 241 | 399 to 551 | 58 to 74, 104 | 20 to 23, 45 |
| | Now | 6.1 to 6.5 | 15.2, 16.4, 77 | 254 to 282 | 64 to 68, 115 | 43 to 46, 88 |
| 300 in 60 regions, 1,000 rows/s | 0.1.0 | 18 to 22 | 53, 110, 114 | 82 to 141 | 76 to 78, 101 | 40 to 44, 95 |
| | Now | 22 to 29 | 52, 55, 84 | 66 to 96 | 95 to 106, 176 | 98 to 111, 148 |

In the worst run of the 60, the machine waited five times as long for its host as in the others. Each of the 60 is an entry and an exit. Inside a region, their p99 without loss was 8.9 to 9.1 ms.

**300 processes at 1,000 rows a second no longer fit this machine.** Each commits nearly every transaction by itself and takes a tenth of a core, and their p99 lag was 168 to 186 ms, against 145 to 148 on 0.1.0.

```sh
NODES=60 REGIONS=30 experiments/broadcast/processes target/release/meshrow 100k "--duration 8" "links --loss 1" "--duration 6 --warmup 1"
experiments/broadcast/processes target/release/meshrow 20k "--rate 1000 --duration 6 --warmup 2"
```

### Real links

33 separate machines of two cores, in one region of 15 and six of 3, on a network that itself delays, loses and reorders packets, with an MTU of 1,500. Each run has 400,000 rows and 6,000 row changes a second for 12 s, half of them from two nodes. The network is tunnelled in software, which adds about a millisecond to a hop, and processors differ by up to a factor of two.

Excess is in ms. **Meshrow's includes the driver's own round trip, 2 to 3 ms at the median and 7 at p99.** The probe is a bare broadcast and a synced log, with three entries, a tick of 4 ms and no driver. Each cell has one run on each of three sets of machines, and † marks a run that drew a bulk edit. "Now" is commit d95712f, or where marked ‡ a commit of the same design just before it. The unmarked rows were run again after the others, which took turns.

| Links | Now: p50 | p99 | p99.9 | 0.1.0: p50 | p99 | Probe: p99 |
|---|---|---|---|---|---|---|
| Clean | 10 to 11 | 23, 30†, 46† | 30 to 225 | 26 to 27 | 47, 50, 56 | 13 to 23 |
| 1% loss between regions | 10 to 11 | 26, 27, 42† | 38 to 260 | 27 to 29 | 173, 183, 219† | 17 to 19 |
| 5% loss | 10 to 11 | 66, 250†, 477 | 499 to 1,837 | 35 to 63 | 314, 328, 345 | 24 to 26 |
| 1% loss inside the large region ‡ | 10 to 11 | 22, 23, 26† | 30 to 151 | 24 to 26 | 111†, 119, 152 | 138 to 151 |
| Jitter of 10 ms, and 5% reordered ‡ | 12 to 14 | 27, 31, 73† | 35 to 295 | 26 to 27 | 50, 53, 57 | 21 to 22 |
| UDP blocked ‡ | 10 to 11 | 24, 28, 29† | 41 to 131 | 23 to 25 | 42, 69, 115 | 14 to 19 |
| The same with 1% loss ‡ | 11 | 68, 130, 133 | 173 to 218 | 26 to 27 | 165, 179, 214 | 62 to 69 |
| One entry's link at 10 Mbit/s; the others' lag ‡ | 10 | 19, 22, 41† | 26 to 233 | 24 to 27 | 46, 50, 59† | 13 to 14 |
| A bulk edit | 10 to 11 | 29, 32, 35 | 117 to 185 | 24 to 28 | 60, 70, 112 | |
| A transaction of 10 MB ‡ | 10 to 12 | 130†, 135, 162 | 583 to 1,467 | 26 to 27 | 125†, 130, 141† | |

| p99 over the 10 s after two regions' first entries are | Now | 0.1.0 | Probe |
|---|---|---|---|
| Killed ‡ | 22, 24, 32 | 45, 46, 53 | 23 to 24 |
| Frozen | 21, 25, 27 | 138†, 148, 150 | 24 to 27 |
| Killed, with 1% loss | 23, 28, 29 | | |
| Frozen, with 1% loss | 24, 40†, 43† | 185, 189, 253† | 25 to 28 |

A bulk edit itself reached every observed node in 291 to 327 ms, or 447 to 796 with 1% loss; 0.1.0 took 418 to 656 without loss. On clean links the median node received 59 to 65 bytes a row, and the busiest 109, 110 and 142, with the headers of UDP and IP but not those of TCP. It used 54 µs of CPU a row, and the busiest 88 to 105; 0.1.0 used 33 to 36, and 65 to 96.

Every run passed the driver's checks. The promise checker passed beside 15 runs with loss, kills and freezes, three of them at d95712f. [`experiments/machines`](../experiments/machines/README.md#lag-under-network-faults) has the scripts and every run's figures, and [the journal](datagrams.md) says where the milliseconds go.

## Joining

Eight nodes in two regions hold 4M rows in memory, on one quiet 32-core AMD EPYC machine with the workload's links and 6,000 row changes a second. Empty nodes are
added in three waves, each timed until its last node answers. The two versions ran alternately. Every run passed the benchmark's checks, and ended with all 65 nodes identical.

| Wave | Limit by the links, s | Now, s | 0.1.0, s | The eight nodes' lag p99 now, ms: median second; worst second |
|---|---|---|---|---|
| None | | | | 57 to 58; 60 to 206 |
| One node | 3.1 | 4.8, 4.9, 4.9 | 4.4, 4.6, 4.4 | 56 to 57; 57 to 60 |
| A new region of six | 3.1 | 9.0, 8.9, 8.8 | 17.2, 16.6, 17.1 | 57 to 58; 61 to 194 |
| Fifty, in ten regions | 4.9 | 21.4, 21.0, 20.2 | 32.6, 19.8, 24.0 | 67 to 69; 88 to 579 |

Fifty **miss** 15 s, and the worst seconds miss 1.5 times the usual lag. All 65 nodes shared the machine's cores. [The journal](parallel-transfer.md) has the phases and the limits.

```sh
experiments/snapshots/waves.sh meshrow /dev/shm/waves    # twice: the first call loads the rows
```

## Catching up

These figures are of 0.1.0, whose snapshots crossed between regions on one link, and their targets are that version's.
Real processes on one 32-core machine, with the workload's links and 6,000 row changes a second. A node has caught up when it
answers with all that was written before it came back. Every run passed the benchmark's checks. Memory is the most of any node.
[The full-size run](#the-full-size-run) has 50 joiners and a region on separate machines.

| Scenario | Rows, nodes, cores | Caught up, s (target) | Memory, MB | Healthy lag p99, ms: usual → during | Healthy reads p99, ms |
|---|---|---|---|---|---|
| One empty node, on disk | 4M, 3, two each | 10.6, 7.3, 6.9 (15) | 77 | 334 → 392, 281 → 265, 47 → 34 | 1.9 → 2.3, 1.8 → 2.3, 1.3 → 2.0 |
| The same, with a donor of one core | 4M, 3, one each | 14.3, 17.5 (15) | 103 | 56 → 102, 30 → 27 | 2.1 → 2.0, 1.6 → 1.8 |
| The same, in memory | 40M, 3, one each | 73, 80, 85 | 124 | 125 → 25, 25 → 26, 24 → 129 | 1.1 → 1.2, 1.6 → 1.2, 1.1 → 1.8 |
| One node 65M changes behind, in memory | 4M, 3, six in all | 11.7, 11.9, 14.1 (15) | 104 | 34 → 28, 26 → 27, 25 → 30 | 1.4 → 1.6, 1.3 → 1.6, 0.9 → 2.1 |

- An empty node spends nearly all of its time on the transfer. Its install takes under 0.2 s, and 0.03 s at 40M rows. A donor of one core rests
  between chunks, and so **misses** 15 s at times. The first row's disk was shared with other work, which is why its usual lag is high.
- The 65M changes were really written once, and the directories were copied for each run. The donor's file had 1.4 GB. The transfer took 8 to 10 s and
  the install 2.3 to 2.6. The node then answers while it replays the time that this took, and for at least 4 s the p99 of all writes, its own included, was up to 2.2 s.
- `meshrow-check` found no violation beside one further run each of an empty node and of the node that was behind, on slightly earlier builds.

```sh
meshrow bench empty  --nodes 3 --regions 1 --rows 4M --back-at 12 --duration 20 --digests
meshrow bench behind --nodes 3 --regions 1 --rows 4M --gap 65M --back-at 12 --duration 28 --digests
ROWS=40M DURATION=80 taskset -c 0-5 experiments/snapshots/join.sh meshrow DIR 2 1 1 1     # and with 4M
```

### Both sides kept writing

4M rows in memory on one 32-core AMD EPYC machine, the workload's links, and 6,000 row changes a second flowing. All 65M changes were
really written. Other work kept the machine's load between 85 and 155.

| Scenario | Run | Cores | Caught up, s (30) | Most memory, MB (256) | Longest write, s | Healthy nodes' p99, ms: usual → during |
|---|---|---|---|---|---|---|
| Two halves of 2 nodes, 32.5M each | End to end, twice | 12 | 18.9; 21.7 | 285; 286 | 3.5; 3.8 | No node is healthy |
| A region of 2 nodes wrote 1.1M, and 4 nodes in two regions 63.9M | End to end | 12 | The rest 24.9, the region 30.1 | 251 | 3.5 | Lag 80 → 285; reads 1.35 → 2.29 |
| | From saved directories | 12, shared with compilers | 36.9, 37.0 | 183 | 0.4 | Lag 83 → 4,862; reads 4.7 → 69 |
| | From saved directories | 6 | 45.8, 42.7 | 186 | 0.5 | Lag 83 → 2,502; reads 2.9 → 8.2 |

- These runs passed the benchmark's checks, and `meshrow-check` found no violation beside the end-to-end ones.
- In the first run the halves spent 13 to 14 s merging 140 to 150 MB of changes while they arrived, 1 s replaying the log and 1.5 to 2.5 s installing.
- Their memory **misses** the target. Nodes that have just written the gap at full speed hold up to 237 MB, and peak in the first 2 s of the merge, before their
  recent versions have been spilled. One also reached 284 MB while it wrote the gap.
- With cores short the halves take twice as long: 37 and 41 s for two nodes on 6 cores shared with compilers, with a slower install, and 41 s for four idle nodes on 14 shared cores.
- The region missed by 0.1 s: 19 s for 565 MB of pages on the link, 6 s to merge its own changes, 2 s to install, and 2 s to pull the rest.
- The healthy nodes' lag and reads missed 1.5 times their usual. They take the backlog at a fixed 50,000 rows a second, and a node that lacks the CPU for that falls out of step and
  sees others' writes seconds late. We did not find the cause of the 285 ms with enough cores.
- A retired node with 1M stranded row changes returned in 5.8 and 6.6 s, on shared cores.

```sh
meshrow fleet up --nodes 4 --regions 2     # for the region, 6 and 3
meshrow-check record --dir meshrow-fleet --rate 20 --read-rate 20 --large-rows 0 --schema-rate 0 --duration 3000 &
meshrow bench halves --dir meshrow-fleet --rows 4M --gap 65M --back-at 15 --duration 65 --no-strict --digests --settle 60
meshrow bench region --dir meshrow-fleet --rows 4M --gap 65M --back-at 15 --duration 65 --no-strict --digests --settle 60
meshrow-check deleted --retire --cut-off --nodes 4 --regions 1
```

## One node's cost

These figures are of 0.1.0. Six nodes ran in one region with 4M rows each, on one disk of a quiet 32-core AMD EPYC machine. Every run passed all of `meshrow bench`'s
checks, and each cell has three. At 6,000 rows/s three nodes take the writes, so that two are neither origins nor relays, like most nodes of a large fleet.
In the burst all six take writes, and one takes half.

| | 6,000 rows/s for 17 s | 60,000 rows/s for 10 s | Target |
|---|---|---|---|
| CPU for a row change, µs, the two nodes that only apply | 22.2 and 22.9, 21.2 and 23.8, 19.2 and 21.2 | | 25 |
| The same, the region's spare relay | 35, 34, 31 | | |
| The same, the median node that takes writes | 58, 58, 52 | 24, 22, 23 | |
| Rows applied a second, over 7 s | | 55,000, 61,700, 59,800 | 60,000 |
| Lag p99 | 59, 27, 33 ms | 2.4, 0.9, 1.4 s | 1 s in a burst |
| Burst drained after its end, s | | 1.6, 0.5, 0.9 | 5 |
| Write acknowledged, p99 | 14.1, 5.8, 11.7 ms | 2.3, 0.9, 1.4 s | 10 ms |
| Strict write, p99, ms | 41, 22, 42 | 315, 275, 264 | 25 |
| Memory, MB (worst node sampled) | 117, 113, 111 | 116, 132, 117 | 256 |

The burst waits at the node that runs 30,000 rows a second as SQL, whose one writer is then fully busy. We did not find why two runs missed the
acknowledgement targets; each began within seconds of three snapshots being written to the same disk.

Loading the 4M rows through the API onto three nodes took 91, 79 and 83 s, against a target of 60. The keys come in random order, so a row
dirties about two pages, and the writer's thread is the limit.

Under 6,000 rows/s, an index on the 1.8M health rows took 1.0 s and dropping one of their columns 0.4 s. A node applies nothing
meanwhile: in that one run, on an earlier build, lag peaked at 2.3 s and reads at 43 ms. [The journal](versions.md#schema-changes) has what shortened it.

```sh
experiments/node-cost/run target/release/meshrow DIR load:3:4M add:3 apart:3 burst
```

### One data directory

The writer, log and file alone, with 4M rows and no network, engine or HTTP. **The machine was busy** (32 AMD EPYC cores, one shared disk, load 45 to 75), so
compare the columns and do not trust the times. Both versions ran at once, on the same three seeds. The limit is that of a bare probe on quiet cores.

| | 0.1.0 | Now | Limit | Target |
|---|---|---|---|---|
| CPU for a row at 6,000 a second, handed over every 2 ms, µs (3 to 4 are the driver's) | 43, 50, 46 | 42, 51, 51 | 26 | 30, **missed** |
| Its own writes meanwhile: acknowledged p99, ms | 18, 12, 15 | 115, 26, 19 | 1.2 | 3, **missed** |
| CPU for a row flat out, µs | 12.6, 12.8, 13.4 | 12.9, 13.8, 14.0 | 9.5 | 11, **missed** |
| Thousands of rows a second flat out | 81, 80, 92 | 79, 76, 89 | 131 | 120, **missed** |
| Lag p99 in 60,000 rows a second for 10 s, on two cores, ms | 338, 356, 132 | 2,440, 338, 209 | 16 | 250, **missed** twice |
| Longest wait of small writes beside a peer's update of 100,000 rows, ms | 467, 326, 348 | 53, 264, 115 | 80 | 150, **missed** once |
| The same with 1M rows, s | 4.1, 5.9, 2.4 | 0.64, 0.90, 0.37 | 0.65 | 1 |
| Until that update itself shows, s | 4.0, 5.8, 2.3 | 6.0, 6.2, 3.2 | | |

Unlike 0.1.0, the node now checks every page that it reads. The update's own origin still pauses for all of its rows.

On a disk capped at 3,000 operations a second, with Linux's default writeback, writes were acknowledged in 1.5 and 2.6 ms at the median and in **239 and 255 ms at
p99**, against a target of 25. On ext4 with no journal, under `mq-deadline`, p99 was **10 s**. Use [the kernel setting](../docs/operating/deploy.md#the-disk) on such disks.
[The journal](writer.md#the-capped-disk-still-missed-by-default) has the cause.

The driver is the `drive` example of `meshrow-disk`, and `experiments/writer/run` runs these cases.

### Acknowledgements on a quiet disk

Three nodes with 4M rows (loaded in key order) on one disk, 12 cores of a shared machine at load 11 to 14. All three took the 6,000 rows/s for 17 s,
with no reads. The runs followed each other, from 5 s after a `sync`, and passed their checks (`experiments/node-cost/run BUILD DIR apart:3`).

| p99, ms | Runs | Target |
|---|---|---|
| Write acknowledged | 4.3, 3.5, 3.8 | 10 |
| Strict write | 25.1, 10.5, 16.1 | 25 (**missed** once, by 0.1) |

### A whole node at 40M rows

Two fleets of three nodes ran at the same time, in memory, on 12 cores that a third fleet kept busy (machine load 99, 55, 30). One node of each took
the 6,000 rows/s. CPU is over 30 s, after about 8 s of writes. Every run passed its checks.

| CPU for a row change, µs | 40M rows (7.5 GB) | 4M rows (0.8 GB) | Ratio (under 2) |
|---|---|---|---|
| The node that only applies | 25.0, 25.9, 28.5 | 21.9, 23.1, 25.0 | 1.14, 1.12, 1.14 |
| The spare relay | 34.6, 36.4, 39.2 | 30.9, 33.2, 35.9 | 1.12, 1.10, 1.09 |
| The origin, also main relay | 111, 119, 135 | 110, 121, 126 | 1.01, 0.99, 1.06 |
| Memory, MB (worst node) | 101, 103, 100 | 62, 60, 67 | |

Both held the workload's own rows, but loaded through the API in key order with the two indexes made afterwards (292 s and 31 s), since
`meshrow bench load` ran at 27,000 to 36,000 rows/s here. No page came from a disk, so this says nothing of a file larger than memory.
The method is `experiments/node-cost/run BUILD DIR apart:1`, with a run of 39 s in place of 17 and `--settle 120`.

### Against the baseline

Three nodes with 4M rows on one disk of a quiet 32-core AMD EPYC machine, taking turns. Today's driver drove both, and two nodes took
the 6,000 rows/s for 17 s, each time just after a restart. Every run passed its checks.

| | `baseline` | Now |
|---|---|---|
| CPU for a row change, µs, the node that takes no writes | 78, 84, 87 | 33, 32, 36 |
| The same, an origin (`meshrow bench`'s figure) | 105, 118, 126 | 77, 79, 99 |
| Write acknowledged, p99, ms | 134, 149, 117 | 4.4, 4.9, 5.7 |
| Lag p99, ms | 340, 291, 162 | 26, 26, 28 |
| Memory, MB | 85, 86, 84 | 47, 34, 37 |
| The load, s (one run, both at once on the same disk) | 346 | 116 |

In today's build the node that took no writes was a main or spare relay in all three runs, and spent 12 to 14 µs on the network, where a plain node spends 3.

```sh
export DRIVER=target/release/meshrow
experiments/node-cost/run BUILD DIR load:3:4M     # once for each build
experiments/node-cost/run BUILD DIR apart:2       # in turns
```

## The store alone

The store applies Larkspan's row changes 120 to a commit, with no log or network. Its file had 813 to 814 MB after 225 s of traffic at 4M
rows, where plain SQLite's had 803 after 120 s. These pairs ran at the same time, in memory, on a busy machine. CPU for a row change, µs:

| | With | Without, at 4M rows | Ratio |
|---|---|---|---|
| 10M markers held back | 11.0, 9.5, 8.7 | 9.3, 11.8, 8.6 | 1.18, 0.80, 1.01 |
| 40M rows, paced at 6,000 rows/s | 20.0, 18.8, 20.5 | 17.5, 17.0, 15.2 | 1.14, 1.10, 1.35 |

```sh
cargo build --release -p meshrow-store --examples
target/release/examples/apply data.db --load
target/release/examples/apply data.db --batch 20 --warm-up 240 --seconds 240 --markers 10000000
target/release/examples/apply big.db --load --rows 40000000
target/release/examples/apply big.db --rows 40000000 --batch 20 --warm-up 60 --seconds 20 --paced
```

Other shapes of data, from `target/release/examples/shapes /dev/shm`, in microseconds a row as the range of three runs. Each transaction
has its own commit, and plain SQLite has a rowid table and no syncs.

| | On the origin | On a peer | Plain SQLite |
|---|---|---|---|
| One-row updates | 18–21 | 15–17 | 15–17 |
| 100,000-row inserts, in key order | 1.2–1.6 | 1.5–2.4 | 0.4–0.5 |
| 100,000-row inserts, random keys | 6.4–8.3 | 6.0–7.1 | 5.5–6.3 |
| 100,000-row updates | 1.4–1.6 | 1.6–1.8 | 0.1–0.2 |
| 100-row deletes | 1.4–2.3 | 1.3–2.0 | 0.4–0.5 |
| 200 columns, inserted | 8–15 | 7–13 | 2–3 |
| 200 columns, one updated | 8–10 | 5–6 | 3 |
| 200 columns, all updated | 20–29 | 16–25 | 3–4 |
| 1 MB blobs, inserted | 3,700–4,900 | 3,200–4,300 | 3,100–4,000 |
| 1 MB blobs, another column updated | 4,100–5,300 | 4,100–5,100 | 2,100–2,800 |

Four values of 60 MB in one transaction take the origin's heap to 258 MB when SQL makes them and to 575 MB as JSON parameters, and a receiver's to 223 MB (one run each).

## Reads under load

20,000 reads a second of the workload's mix on one node with 4M rows in memory, each timed from when it was due, and checked. Two
nodes (three with the joiner) and the driver shared 12 cores of a 32-core AMD EPYC virtual machine, whose other cores were busy.
Each cell has three runs, of 8 s or of the join. A checkpoint comes about once a second.

| Beside the reads | p50, ms | p99, ms | p99.9, ms | The driver's own lateness, p99 |
|---|---|---|---|---|
| 6,000 rows/s | 0.30, 0.31, 0.34 | 0.79, 0.88, 0.98 | 1.3, 1.5, 1.9 | 0.3 |
| The same, while an empty node joins | 0.39, 0.36, 0.35 | 1.55, 1.41, 1.34 | 2.8, 2.5, 2.6 | |
| 60,000 rows/s offered, 49,000 to 55,000 taken | 0.42, 0.72, 0.50 | 5.9, 9.4, 7.1 | 9.7, 13.9, 11.3 | 3.7 |

In the burst the driver is late too, which points to a lack of cores. With three nodes on 32 quiet cores and 16 client threads, half the
default, the burst's p99 was 2.5, 2.7 and 2.7 ms and its p99.9 5.0, 5.4 and 5.3; at 6,000 rows/s p99 was 1.2, 1.7 and 1.2.
The read node is one of the joiner's two possible donors. [The journal](client-threads.md) has the causes.

```sh
meshrow bench --dir f --skip-load --observers 1 --read-rate 20k --warmup 1 --duration 8   # and with --rate 60k
meshrow bench empty --dir f --skip-load --observers 1 --read-rate 20k --back-at 4 --duration 16
```

### Readers that stall

Three nodes with 4M rows on one disk took 6,000 rows/s for ten minutes, twice. On one, four clients stopped reading: a 160 MB result
over HTTP, the same over PostgreSQL, a subscription, and an open transaction (`REPEATABLE READ` in the second run). A probe wrote to
each node in turn. The machine was overloaded by other work, more so in the second run, so only the comparison counts.

| | With stalled readers | The other two nodes |
|---|---|---|
| Largest WAL, MiB | 28; 41 | 32 and 28; 38 and 26 |
| Probe's write, median, ms | 7.3; 14.5 | 8.0 and 6.8; 16.5 and 14.3 |
| The same at p99 | 102; 311 | 104 and 86; 806 and 304 |

Both results then arrived whole, and the subscription was told to start over. A program that held a read open on the file was named
in `/v1/status` after 10 and 12 s, by when the WAL had about 160 MiB. The warning went 2 s after it let go.

## Disk writes

From the same two runs, on ext4, as the kernel counts a process's writes. The machine keeps dirty pages for ten minutes. Linux's
default of 30 s was imitated, by starting the writeback of one node's `data.db` and WAL that often.

| Dirty pages are kept for | Bytes for a row change, over ten minutes |
|---|---|
| 30 s | 1,949, 1,804 |
| Ten minutes | 840, 705 |

The default misses the target of 1,500. In 30 s the workload changes 65,400 blocks of the file, nearly all in its own tables, which is 1,490
bytes a row before any log. [The journal](durability.md#the-floor-that-remains) has the designs that we considered, and
[Operating](../docs/operating/deploy.md#the-disk) the setting.

## Beside Corrosion

Three nodes of each, in turns, on loopback with the same 200,000 rows, driver and disk. Nodes and driver shared 6 cores of the
same busy machine. Corrosion is `0d0dd7a6` with default settings and plaintext gossip, built against the published quinn in place
of its fork. Meshrow encrypts, and syncs before it acknowledges. Every run passed the driver's checks; none drew a bulk edit at 1,500 rows/s.

| | Meshrow | Corrosion | Ratio |
|---|---|---|---|
| CPU for a row change at 1,500 rows/s, node that only applies, µs | 75, 73, 76 | 326, 394, 383 | A fifth |
| The same, median of nodes that all take writes | 95, 97, 94 | 440, 475, 619 | A fifth |
| The same at each one's highest rate | 21, 21, 18 | 382, 411, 439 | An eighteenth to a twenty-fourth |
| Highest rate, rows/s | 53,100, 51,400, 56,400 | 2,520, 2,480, 2,100 | 21 to 27 times |
| Lag at 1,500 rows/s, p50, ms | 14, 15, 14 | 24, 29, 32,700 | |
| The same at p99 | 24, 25, 24 | 82, 88, 40,200 | |
| Bytes between peers for a row change, each node | 59, 59, 62 | 445, 441, 512 | An eighth |
| Disk writes for a row change, KB | 2.1, 2.0, 2.0 | 28.7, 28.7, 17.6 | |
| Data file, MB | 49, 53, 66 | 188, 188, 188 | |
| Memory, MB | 29, 26, 31 | 269, 267, 251 | |
| An empty node has all rows, s | 0.5, 0.9, 0.6 | Not done after 150 (one run) | |
| Point reads a second on 32 connections | 59,300, 82,300, 96,300 | 18,500, 23,100, 22,900 | 3.2, 3.6, 4.2 |

- At 1,500 rows/s a commit holds few rows, and Meshrow's cost is mostly that of the commit and its sync. At 6,000, which Corrosion
  cannot take, a node that only applies used 35, 32 and 38 µs.
- The highest rate is the rows offered in 5 s (60,000 a second, and 4,000 for Corrosion), over the time until the last sampled one
  arrived. Meshrow's is a lower bound. Its file grew with the versions of those runs.
- Corrosion stalled in its third run, perhaps behind others' use of the disk. Its bytes are its own count of payloads, without QUIC's.

```sh
meshrow bench load --url URL,URL,URL --pid PID,PID,PID --rows 200k --seed 77
meshrow bench --url … --pid … --skip-load --no-strict --observers 1 --read-rate 0 --warmup 0 --rate 1500 --duration 15
meshrow bench --url … --pid … --skip-load --no-strict --observers 1 --read-rate 0 --rate 0 --point-reads 32 --duration 4
```

## Restarting

One node with 4M rows on an ext4 loop device, after about 1M row changes, with 250 to 320 MB of page journal. The cut shuts the file
system down without a flush and mounts it again, with a cold cache. The tables' digests were the same before and after.

| Until `/v1/health` gives 200 | Seconds | Target |
|---|---|---|
| After `SIGKILL` | 0.80, 0.42, 0.44 | 2 |
| After a power cut that left 170,000 to 190,000 pages to mend | 4.1, 2.3, 3.8 | 15 |

These figures are from version 0.1.0. Every start now also reads and checks the whole file, which adds about 0.1 s at 4M rows if it is cached, and
otherwise the time that the disk needs. [The journal](file-safety.md) has the store's own times, at 40M rows and on a slow disk too.

## PostgreSQL wire

Point reads of Zipf keys among 500,000 rows, from pgbench with 32 connections, which checks every answer. One
Meshrow node and one Corrosion node (commit `0d0dd7a6`, default settings) took turns, for three runs of 4 s each,
with data in memory. The machine's 32 cores were shared with other work (load 70 to 85), so the ratios say more
than the rates.

| Query mode | Meshrow, reads a second | Corrosion | Ratio in each run | CPU for a read, µs: Meshrow / Corrosion |
|---|---|---|---|---|
| simple | 57,700 to 78,200 | 13,000 to 20,600 | 3.3, 4.2, 4.4 | 37–38 / 155–177 |
| extended | 51,200 to 79,300 | 10,200 to 15,600 | 5.1, 5.5, 5.0 | 39 / 218–273 |
| prepared | 55,900 to 78,700 | 12,200 to 22,300 | 3.5, 4.8, 4.6 | 36–37 / 162–175 |

Transactions of two updates (`update.sql`, 8 connections) commit at 4,600 to 4,900 a second. Sending psql a result
of 1M rows and 132 MB grew the node's heap by 1 MB.

```sh
cd crates/pg/bench
psql "$URL" -f schema.sql -f load.sql
pgbench -n -M prepared -c 32 -j 8 -T 4 -f point-read.sql "$URL"
```

## A node's own writes

Three alternating runs on 32 quiet cores: the median, and the range. Rates are in thousands a second.

| 16 clients, data in memory (`crates/pg/bench/cost.sh`, 2 s) | 0.1.0 | Now |
|---|---|---|
| Point reads, simple | 90.1 (87.1 to 95.4) | 90.0 (87.3 to 92.4) |
| The same, extended | 91.3 (85.8 to 94.9) | 89.3 (88.7 to 91.0) |
| The same, prepared | 92.3 (85.0 to 93.9) | 89.2 (89.2 to 92.1) |
| One-row writes, simple | 23.3 (22.3 to 25.9) | 29.6 (28.7 to 33.2) |
| The same, extended | 34.2 (31.1 to 34.7) | 29.8 (28.9 to 32.0) |
| The same, prepared | 32.8 (30.2 to 34.2) | 30.9 (30.7 to 32.0) |

A busy origin among three nodes takes 60 µs of CPU for a row change of its own (56 to 60), and 0.1.0 took 57 (55 to 62). The target is 20 and
[the floor](origin.md) 14 to 18. That is `crates/node/bench/origin.sh` with 200,000 rows.

| Synced one-row writes (`crates/pg/bench/writes.sh`, 1 s) | Meshrow | PostgreSQL | Ratio in each run | Target |
|---|---|---|---|---|
| 1 client | 2.2 | 2.9 | 0.78, 0.74, 0.76 | 1 |
| 16 clients | 20.1 | 19.8 | 1.04, 1.02, 1.00 | 2 |
| 128 clients | 45.3 | 55.1 | 0.81, 0.74, 0.96 | 2 |

## Overload

Four nodes in four stand-in regions write 2,000 rows a second, while 32 clients of a fifth update 240,000 to 310,000. In three runs of 10 s on a shared
machine, the four's p99 lag rose from 145, 125 and 123 ms to 334, 386 and 301. That misses the target of twice the usual lag.
`crates/node/bench/overload.sh` runs it; these runs did not pin the nodes to cores. [The journal](overload.md) has the causes.

## Reads from the file

Stock SQLite 3.40, reading an idle node's file of 4M rows, used 0.7 to 0.9 times the CPU that it did on a plain database
with the same DDL and rows for a read by key (9.4 to 10.2 µs), and 0.8 to 1.0 times for the three-table join that resolves
a hostname (27 to 29 µs). Those are three runs of 100,000 uniformly random keys each.

Over HTTP, a result of 1M rows and 89 MB took 0.9 s, and did not grow the node's heap.

## Slow statements and PostgreSQL bulk work

Real processes on six cores of a shared 32-core machine, with data in memory. `experiments/slow-clients/run DIR lag transactions copy` measures all of it.

| Beside this statement, with `timeout=3`, on one of three nodes with 4M rows | Longest lag of a peer's write there, three runs |
|---|---|
| An endless `INSERT … SELECT` | 31, 31, 31 ms |
| An `UPDATE` that scans 1.8M rows and changes 900 | 32, 33, 33 ms |
| One call of `instr` that outlasts the limit | 20, 20, 19 ms |
| `REPLACE` of 200,000 rows, which every node must apply whole | 417, 312, 380 ms |

| psql on one node, with about 0.05 s to start; range of three runs | 10 | 10,000 | 1,000,000 |
|---|---|---|---|
| Updates by an index in one transaction, a round trip each | 0.05 to 0.06 s | 2.7 to 3.0 s | not run |
| Rows of CSV through `\copy … FROM` | 0.04 to 0.06 s | 0.07 to 0.08 s | 3.4 to 5.8 s |
| The same as text | 0.04 to 0.06 s | 0.06 to 0.08 s | 3.7 to 5.4 s |
| Rows through `\copy … TO`, either format | 0.03 to 0.06 s | 0.04 to 0.05 s | 0.6 to 1.0 s |

## Live queries

Three nodes in one region on an idle 32-core machine, with 4M rows and their files in memory, at 6,000 row changes a second. One node has
1,000 subscriptions to the three-table join for one busy hostname each, and all six large ones below at once. A probe writes on another node
50 times a second for 20 s. The delay runs from when a query on the subscribed node first returns the write until the client has the event.

| Subscription | Rows | Ready after, s | Delay at p50, ms | At p99, three runs | Target |
|---|---|---|---|---|---|
| By key | 2,700 in all | 0.3 | 0.3 to 0.4 | 1.5, 2.0, 1.7 | 3 |
| A whole table | 1.8M | 6.0 to 6.1 | 0.4 to 0.5 | 2.2, 3.2, 2.4 | 20 |
| Join | 1.2M | 7.5 to 8.6 | 0.2 to 0.3 | 1.8, 2.4, 1.7 | 20 |
| Anti-join | 1.15M | 8.6 to 9.1 | 0.6 | 2.6, 32, 3.3 | 20 |
| View | 1.2M | 7.2 to 7.7 | 0.2 to 0.3 | 1.6, 3.0, 2.0 | 20 |
| `UNION ALL` | 2.1M | 7.4 to 8.2 | 0.2 to 0.3 | 1.8, 1.9, 2.1 | 20 |
| Totals | 3, of 1.8M | 2.0 to 2.4 | 0.4 to 0.5 | 2.2, 2.9, 2.3 | 20 |

That node's memory was 143, 155 and 147 MiB. It used 1.8 to 2.2 cores, where the others used 0.6. The keyed subscriptions' thread took 0.07 to 0.23
of a core, the anti-join's 0.25, the table's and the totals' 0.2 each, and the others' 0.08 each. Every run passed the benchmark's checks, each folded
stream ended equal to a fresh query, and none started over. A bulk edit of 5,000 routes holds a subscription to them for 60 to 130 ms, as in the second run.

On an overloaded machine, in one run each, the same p99s were 34 to 177 ms. There, beside 500 light subscriptions that ran again at every commit
and no large one, the keyed ones had 5 ms (`… 8 1000 crowd`).

```sh
meshrow fleet up --nodes 3 --regions 1 &
meshrow bench load --rows 4M
cargo bench --bench live -- 127.0.0.1:7483 127.0.0.1:7480 20 &   # go on once the total has its rows
meshrow bench --skip-load --duration 24 --warmup 1 --sample-every 5
```

## Simulator and fuzzers

These figures are simulated. [The manual](../docs/internals/simulators.md) describes a run. The commands were `cargo run --release -p meshrow-sim -- --from N --seeds M`, on a shared 32-core machine, where one core runs about 11 seeds a second.

| | From 2000000 | From 1002000000, with [late writes](../docs/internals/pruning.md#late-writes) |
|---|---|---|
| Seeds with a violation | 4 of 16,000 | 0 of 4,000 |
| Simulated time; acknowledged writes | 478 hours; 3.4 million | 168 hours; 0.9 million |
| From healing to identical answers: median, p99, slowest | 0.5 s, 10 s, 23.5 s | 0.75 s, 12.5 s, 25.75 s |
| Markers pruned; seals that closed origins; admissions that replaced a member | 498,161; 36,272; 22,015 | 120,229; 9,637; 11,376 |
| Origins destroyed at a strict write's reply; forced decrees; writes stranded | 2,803; 6,991; 40,238 | 560; 1,648; 94,417 |

In two of the four, one voter was rolled back unseen while another lost its disk, and a decree was forgotten. In the other two, a newcomer had not joined 30 s after healing.

The tests catch 12 of 12 bugs planted in the model host, and 34 of 34 in the protocol's source.

On an earlier build, the fuzzers found no failure in 240 s each: `frames` ran 45,000 inputs, `transaction` 11 million, `effects` 6 million and `log` 633,000.

One fleet of 900 members in 60 regions, with almost no rows (`cargo run --release -p meshrow-sim --example large 900`, one run, on an earlier version of the promises):

| | Simulated time |
|---|---|
| All join at once through three seeds | 3.0 s |
| A marker goes, twice | 136 s, 137 s |
| 45 return with empty disks; their old members are retired | 1.0 s; 30 s |
| A schema change: idle, during those retirements, with a region cut off | 0.4 s each |
| The region has it after healing | 2.2 s |
