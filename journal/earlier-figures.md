# Earlier figures

These are the measurements from 0.2.0 up to commit 41982a6, which is "today" below. The "third release" is 0.3.0. [The manual](../docs/performance.md) has the current figures.

The targets are for Larkspan's workload: 900 nodes in 60 regions, with 4M rows on each and 6,000 row changes a second.
*Lag* runs from when a write was due until another node can read it. *Excess* is lag less the network's delay for that pair of nodes, and the
*floor* is that delay at p99, about 133 ms. The *limit* is what a bare probe reached, or what the links allow.

Each figure names its method, which is described below. Times are in ms unless they have a unit. Every figure is from a run that passed the benchmark's checks.
[Past runs](past-runs.md) has still earlier runs and detailed tables, and compares 0.1.0 with Corrosion.

## Six nodes

Commit 41982a6 and the third release ran alternately, three times each, on an idle machine with 32 AMD EPYC cores and one disk. Six nodes in three regions had two
cores each and 1M rows. That is a quarter of the data that the targets are set for, and the runs are short. Ranges cover all three runs, and are bold if any run missed its target.

```sh
F="--nodes 6 --regions 3 --rows 1M --keep keep --binary PROGRAM --digests --settle 100 --seed 9461"   # and 9462, 9463
meshrow bench bad-hour $F --node-cores 2,3,2 --large-rows 250k --gap 200k --phase-secs 4 \
  --beside-sqlite --observe fra,iad,sin --read-nodes 1 --read-rate 20k
meshrow bench $F --node-cores 2 --write-on n0,n1 --read-rate 0 --sample-every 0 --duration 6 --warmup 1   # steady
meshrow bench $F --node-cores 2 --burst 0:8:100k --duration 8 --warmup 1 --read-rate 100                  # 100,000 rows/s
```

In the bad hour, one node has a third core and answers 20,000 reads a second. The third release's figures are in brackets.

| Phase | Small writes' p99 lag | Longest acknowledgement | Reads' p99 | Longest read |
|---|---|---|---|---|
| Target | 250, except in the split | 150, beside a large statement or an index | 2 | 50 |
| Calm | 118 to 121 (118 to 124) | 9 to 11 (9 to 21) | **1.0 to 2.3** (3.5 to 8.6) | 5 to 9 (12 to 53) |
| Burst | **145 to 1,474** (1,702 to 3,011) | 50 to 133 (258 to 712) | **2.6 to 28** (18 to 41) | **14 to 71** (66 to 95) |
| Backfill | 126 to 150 (883 to 1,028) | 32 to 68 (2,243 to 2,414) | **2.2 to 18** (16 to 72) | **17 to 63** (67 to 165) |
| Mass delete | 133 to 140 (917 to 1,299) | 50 to 67 (2,552 to 3,097) | **3.3 to 5.1** (39 to 72) | 11 to 31 (103 to 155) |
| New index | 124 to 126 (618 to 752) | 20 to 25 (575 to 692) | **1.6 to 6.8** (7.7 to 19) | 8 to 46 (34 to 49) |
| Retry loop | 135 to 138 (170 to 540) | 21 to 23 (44 to 61) | 1.6 to 1.7 (7.2 to 12) | 6 to 18 (30 to 55) |
| A node dies in a burst | 137 to 188 (1,689 to 3,348) | 28 to 202 (259 to 545) | **2.1 to 3.3** (19 to 37) | 23 to 34 (63 to 93) |
| Split | 3,178 to 5,075 (3,458 to 9,875) | 75 to 147 (100 to 800) | **1.8 to 3.8** (11 to 25) | 19 to 29 (39 to 100) |

The burst's lag was 1,474, 151 and 145. In the first of those runs the benchmark named the disk and its driver as bottlenecks, and the machine's host held back 24 s of CPU,
against under 1 s in the others. That run also has the highest figures for reads in calm, the burst and the backfill. The benchmark named its driver in each phase with a death too.

| Measure | Target | Third release | Today |
|---|---|---|---|
| Excess in the calm phase, p50; p99 | 6; 15 | 4.1 to 4.7; 11 to 24 | 3.8 to 4.5; 8.5 to 12.5 |
| Longest excess beside a large statement or an index | 150 | 658 to 1,591 | 33 to 123 |
| A statement of 250,000 rows is everywhere, against bare SQLite | 2× | 10 to 16× | **4 to 12×** |
| Copies match after the split, s | | 4.5 to 10.2 | 3.9 to 5.6 |
| p99 lag in 100,000 rows/s for 8 s. The driver was a bottleneck in two runs of each | 250 | 6,785 to 9,330 | **3,624 to 4,267** |
| The median node's CPU for a row then, µs | | 22 to 26 | 17 to 18 |
| CPU for a peer's row in the steady run, at 6,000 rows/s, µs | 35 | 49 to 52 | **43 to 52** |
| Disk writes for a row change then, KB | 2 | 2.8 to 3.0 | **2.6 to 3.0** |
| Most memory on any node, MB: in the bad hour; in 100,000 rows/s | 256 | 225 to 288; 139 to 158 | 140 to 166; 145 to 182 |

The following are of earlier commits, and their methods differ. Each link gives the method.

| Measure | Target | Last measured |
|---|---|---|
| [Small writes' p99 lag in a burst on 4M rows](burst.md#the-result); as a node dies in one | 250 | 146 to 156; 137 to 140 |
| [CPU for a peer's row, flat out](burst.md#where-a-rows-time-goes), µs | 8 | **9.0 to 9.9** |
| [CPU for a node's own row](commit-cost.md#changes), at 20,000 rows/s, µs | 25 | **57 to 65** |
| [Rows a second from one origin](commit-cost.md#changes), on four cores | 100,000 | **57,000 to 69,000** |
| [One-row writes against PostgreSQL](commit-cost.md#changes): 1; 16; 128 clients | 1×; 2×; 2× | **0.6 to 0.7×; 0.9×; 0.7 to 1.0×** |
| [CPU for a read](quick-reads.md#why-20000-reads-a-second-waited), with no writes, µs | 35 | **53 to 61** |
| [p99 lag in 30,000 wide rows/s](past-runs.md#six-nodes), at commit e90f72d | 1,000 at 50,000 | **2,450 to 3,436** |
| [Loading 4M rows on one node](large-work.md#results), s: `import`; `COPY`; small transactions | 15 | **26 to 34; 32 to 44; 78 to 98** |
| [p99 acknowledgement on an imitated disk of 3,000 operations a second](capped-disk.md#a-data-directory), once: alone; with another program reading as the node now does | 25 | **94; 37** |
| [With 50M rows in memory](file-size.md#the-costs), s: a start after a kill; one empty node joins | 2; 49 | 1.0 to 1.2; **56** |
| [Two halves meet after 65M changes](merging-in-step.md#the-problem), once, on a busy machine, s | 10 | **22 to 24** |

## Larger runs

These are of earlier commits, beside the targets of their time.

| Measure | Target | 0.1.0 | Last measured | Limit | Verdict |
|---|---|---|---|---|---|
| Lag p99, over the floor | 10 | 90 | [900 nodes](#the-full-size-run): 24. [60 processes](#processes): 8 to 10 | 0 | **Missed** at full size |
| Excess, p50; p99 | 6; 15 | 36 to 42; 123 to 136 | 900: 13; 71. [105 machines](#separate-machines): 8; 42. 33 machines: 5 to 6; 16 to 18, or 90 to 222 on starved hosts. [Simulated](#simulated): 3.9; 6.4 | 2.4; 7 | **Missed** |
| p99 inside a region | 10 | 24 to 71 | 900: 56. 33 machines: 16 to 18. Simulated: 5.1 | | **Missed** |
| p99 excess, 1% loss between regions | 20 | 170 to 245 | 900: 151. 105 machines: 44. 33 machines: 16 to 17, or 138 to 311 on starved hosts | 11 | **Missed** at full size |
| p99 excess after 5% are killed or frozen; with that loss too | 30; 40 | 289 of lag | 900: 100 and 46; 56. 105 machines: 36 and 43; 67 | 15; 18 | **Missed** |
| Worst node's p99; the maximum | 160; 500 | 352; 1,300 | 900: 248; 444, or 1,343 as a region returns | | **Missed** |
| p99 in 60,000 rows/s for 10 s | 250 | 7,400 | 900: 9,000. [One directory](#one-node): 69 to 153 | floor + 16 | **Missed** by whole nodes |
| Longest pause of small writes beside an update of 100,000 rows; of 1M | 150; 1,000 | 200 to 900; 2,300 | 900: 282, or 695 with scattered keys and 10,100 on their origin. One directory: 31 to 38; 266 to 535 | 80; 650 | **Missed** at full size |
| The same beside an index on 2M rows; other DDL | 1,900; 150 | 1,900; 5,600 | 900: 2,800; 35 for a new column | | **Missed**; met |
| Commit to a subscriber's event, p99: by key; over 1M rows | 3; 20 | 300 to 460; up to 38 s | [2.4; 2.6 to 12, or 106 if a bulk edit changes its rows](#subscriptions-and-waits) | | Met; **missed** in a bulk edit |
| Learning that the fleet has a write, over a round trip, p99 | 50 | No way | 900: 30 at the median, 111 at worst of 20. [30 processes](#subscriptions-and-waits): 8 to 9. Simulated with 1% loss: 569 | 0 | **Missed** at full size |
| Bytes received for a row change: the median node; any | 70; 120 | 56; 68 to 94 | 900: 66; 110, without IP headers. Simulated, with them: 59; 93 | 50; 109 | Met |
| Busiest sender, Mbit/s | 50 | 33 | 900: 39 | | Met |
| Growth of a node's bytes; messages, from 100 to 2,000 nodes | 1.5× | They fall | Simulated: 0.5×; 0.4× | | Met |
| CPU for a row change that a node only applies, µs: at 6,000 rows/s; flat out | 30; 11 | 36; 13 | 900: 67. One directory: 24 to 26; 13 to 14 | 21; 9 | **Missed** |
| CPU for a row change of its own, µs | 20 | 52 | [49 to 53](#clients) | 14 to 18 | **Missed** |
| Rows a second with a p99 of 1 s | 120,000 | Under 60,000 | One directory: 96,000 to 102,000 | 131,000 | **Missed** |
| One-row transactions against PostgreSQL: 1; 16; 128 clients | 1×; 2×; 2× | 0.7×; 0.6 to 1× | [0.76×; 1.01×; 0.76×](#clients) | | **Missed** |
| Write acknowledged, p99; strict | 3; 10 | 9 to 15; 23 to 29 | 900: 19; 72, which includes the driver. One directory: 4 to 5 | 1.2 | **Missed** |
| The same on a disk of 3,000 operations a second | 25; 40 | 261; 277 | Two-core machines with the kernel setting: 8 to 9; 20 to 24. Without it: 10,600 to 10,900 | | Met only with the setting |
| Disk writes for a row change, KB | 2 | 1.9 | Two-core machines: 2.2. 900, with that setting: 1.4 to 1.8 | 1 | **Missed** by default |
| Memory besides the file's pages, MB | 256 | 170 to 286 | 900: 180 under failures, 225 in catch-up, 291 after the burst | | **Missed** after a burst |
| 20,000 reads/s on one node: p99; p99.9 | 1; 5 | p99 1 to 9 | Seven nodes, in a burst: 1,200 to 2,200; the same | 0.3 to 0.7 | **Missed** |
| Loading 4M rows in random order | 30 s | 83 s | 111 and 154 s, on three virtual machines | | **Missed** |
| A statement of 1M rows against SQLite: insert; update | 3× | | [1.6×; 5.2×](#clients) | | Met; **missed** |
| Others' p99 lag beside one origin's flood | 2× | 18× | [1.8×](#clients) | 1× | Met, for a flood well under the target's tenfold |
| One node catches up: empty; 65M changes behind | 8 s | 7 to 14 s | [4.8 s; 15 to 22 s](#catching-up) | 3.1; 4.8 s | Met; **missed** |
| 50 such nodes; a region; two halves | 15 s | 21; 30 to 36; 22 s | 900, empty: 17, 22, 40 s; 21 to 29 s. [After 65M changes](#catching-up), a region: 36 s; halves: 34 to 39 s | 4.9; 3.1 to 5.3; 3.8 s | **Missed** |
| Healthy nodes' p99 lag; read time meanwhile | 1.5× | 3.6×; 23× | 900: 1.2×; 1.2×. After 65M changes: up to 2.4×; 2× | 1× | Met at full size; **missed** after a long gap |
| Ready after a crash; a power cut | 2; 15 s | 0.8; 4.1 s | Seven nodes: 0.4 to 0.6 s; 105 machines: 7 s, and 13 at worst | | Met |
| Keys churn without end | Disk use levels off; tombstones go in 5 min | Met | Level over 2M keys | | Met |

## The full-size run

900 nodes in 60 regions, with 4M rows each, ran on 180 virtual machines of eight AMD EPYC cores, at commit fccd98f. That is 1.6 cores a node, where the targets
assume two. Delays are modelled, the data is on disk, and the network is tunnelled in software. Observers on the nodes' own machines time marked writes, on
32 nodes in 32 regions, so no driver's round trip is included. Lag is among the nodes that no fault touched.

The median machine's host took 5% of its time, and the worst's 64%. Nodes on the quietest hosts had an excess of 11 and 35 ms. Each phase ran once, and the joins three times.
All copies matched after each of the four acts, and the promise checker found no violation.

The figures are from 30 s of steady load; shorter steady spells had a p99 lag of 182 to 214, against its 158.
[`experiments/machines`](../experiments/machines/README.md) has the commands and every phase, and [the journal](full-size.md) the causes.

## Separate machines

Here the network itself delays and loses packets, with an MTU of 1,500, and each node has a machine of two cores. Lag is observed as above.

105 machines in seven regions, with 4M rows, ran once at commit 1be6e1e. They met a partition and power cuts, and two voters were lost for good. The promise checker found no violation.

33 machines form one region of 15 and six of 3. Each case runs two to six times for 12 s, on 400,000 rows. A starved machine sets the p99.
[The journal](mending.md#real-links) has every case beside 0.1.0 and a bare probe.

## Processes

60 nodes in 30 regions share one 32-core AMD EPYC machine, with modelled delays and data in memory, so syncs are free. Each case runs three times. The host took
1 to 37% of the time, and the best figures are from its quietest run. [300 processes](mending.md#processes-on-one-machine) fill the machine at 1,000 rows a second.

```sh
NODES=60 REGIONS=30 experiments/broadcast/processes target/release/meshrow 40k "--duration 6 --warmup 2" "links --loss 1" "--duration 5 --warmup 1"
```

## Simulated

`meshrow-traffic` runs 900 real engines on encoded bytes, with modelled links and writers. Its bytes count
all traffic, with IP's headers. Real processes [add about 1.5 ms at p50 and 4 at p99](three-planes.md#the-simulator-against-real-runs).
At an earlier commit the worst of 2,000 nodes received 101 bytes a row, and about 120 in regions of under twelve nodes.

Each case below ran once, for 3 to 5 simulated seconds. They assume that a row takes the writer 5 or 6 µs, which is less than real nodes need. [The journal](fleet-size.md) has the commands and other sizes.

| Case | Target | Simulated |
|---|---|---|
| 900 nodes in 60 regions, at 6,000 rows/s: excess, p50; p99 | 6; 15 | 3.6; 5.9 |
| 3,000 nodes in 150 regions, at 20,000 rows/s: the same | 10; 25 | 4.7; 18.6 |
| There, bytes that the median node receives for a row; the busiest sender's Mbit/s | | 50; 49 |
| 900 nodes in 100,000 rows/s: p99 lag | 250 | 142 |
| 90 nodes in that burst, as 5% are killed; as 5% freeze; with 1% loss | 250 | 158; 166; 163 |
| The same while two regions cannot reach each other; while 5% can send but not hear | 250 | **2,313; 2,678**, and still over 2 s at the end |
| The same while a node restarts every 100 ms | 250 | 133, but **900 to 1,000** in the last half second |

## One node

All three methods have 4M rows. [The journal](writer.md#against-010) has the same runs of 0.1.0.

| Method | What runs |
|---|---|
| One directory | The writer, log and file alone, with no network or HTTP, and 250 commits a second. `experiments/writer/run`, three times, on 12 of 32 AMD EPYC cores. Its paced cases run alone, and the rest beside the seven nodes |
| Seven nodes | Whole nodes and their driver share the other 20 cores, with data in memory, so they compete for CPU in a burst. `experiments/writer/nodes`, three times |
| Two-core machines | Four such nodes, and three of four cores that take the benchmark's writes, in one region, for five minutes a case. Those three took about 52,000 of a burst's 60,000 rows a second. `experiments/writer/probe.py` times its own writes on each two-core machine, and ranges are across those |

On a disk with few operations a second, Linux's default writeback holds up commits for as long as it lasts, so use
the kernel setting there.

## Clients

These ran three times each, on 32 quiet cores.

| Figure | Method |
|---|---|
| A node's own rows | `crates/node/bench/origin.sh`: a busy origin among three nodes, with 200,000 rows |
| Statements of 1M rows | `crates/pg/bench/features.sh`, once, over HTTP. [The journal](origin.md#every-feature-beside-others) has other work, and Corrosion |
| A flood | `crates/node/bench/overload.sh`, once, for 16 s. Four nodes on two cores take 176,000 rows a second from a fifth |
| Against PostgreSQL | `crates/pg/bench/writes.sh`: synced one-row writes from pgbench |

## Subscriptions and waits

Three nodes with 4M rows take the workload and a bulk edit, on 32 quiet cores, once. One has 1,000 subscriptions by key and seven over whole tables.
Waits ran three times on 30 processes in 10 regions. [`experiments/positions`](../experiments/positions/README.md) has the commands, and
[the journal](positions.md#the-figures-in-full) each kind of query.

## Catching up

One empty node joins eight that hold 4M rows in memory, on 32 quiet cores: `experiments/snapshots/waves.sh`.

The other scenarios follow a gap of 65M changes, written in transactions of their real size. Nodes have two cores and keep their files in memory.
[`experiments/snapshots/apart`](../experiments/snapshots/README.md#a-reunion-after-a-long-gap) runs them, and [the journal](backlog.md#the-figures-in-full) has each run.
After a region's return, **the other nodes took 51 to 58 s to catch up**. Halves are bound by CPU, and **on two cores can take longer than the 30 s that is promised**.

Those figures are from before nodes merged in preference to a long replay, and have not been taken again. Since then, three sides with 1.5M changes [match in 8.1 to 9.3 s](reunions.md#on-real-processes).

## Between 41982a6 and 2bedd4a

Each link gives the method and the commit. [The benchmark's entry](bad-hour.md#figures-of-2bedd4a) has the figures of 2bedd4a itself.

| Measure | Target | Last measured |
|---|---|---|
| [p99 lag at 100,000 rows/s, with 4M rows](sustained-rate.md#the-result), s | 0.25 | **9–16** |
| [CPU for a peer's row, flat out](burst.md#where-a-rows-time-goes), µs | 8 | **9.0–9.9** |
| [Rows a second from one origin](own-writes.md#the-result) | 100,000 | **55,000–67,000** |
| [One-row writes against PostgreSQL](own-writes.md#the-result), 1 client | 1× | **0.72–0.85×** |
| The same, 16 clients | 2× | **1.02–1.09×** |
| The same, 128 clients | 2× | **0.67–0.81×** |
| [An update of 1M rows is everywhere](previews.md#results), s | 3.5 | **7.2–7.6** |
| The same for a delete, s | 8.2 | **8.2–9.1** |
| [Importing 4M rows](loading.md#the-result), s | 15 | **19–26** |
| [p99 acknowledgement on an imitated disk of 3,000 operations a second](capped-disk.md#the-nodes-own-thread-on-a-quiet-machine), ms | 25 | **31–34** |
| [A start after a kill, with 50M rows in memory](file-size.md#the-costs), s | 2 | 1.0–1.2 |
| [An empty node joins, with 50M rows](file-size.md#the-costs), s | 49 | **56** |
| [Two halves match after 65M changes, with files in memory](calm-reunions.md#old-against-new), s | 10 | **18–22** |
| p99 excess within one half meanwhile, ms | 50 | **167–263** |
