# The figures of 0.4.0

**In short.** We timed commit c2e3777 against 0.3.0, with the bad hour at its full size for the first time. The machine's host starved two of the new code's three runs, and in those its lag and reads were often worse than 0.3.0's. In the other, small writes kept a p99 lag of 250 ms, except in one burst and in the split. Reads missed theirs in every run. [The manual](../docs/performance.md) has the main figures, and this entry the rest.

## Method

All were release builds, driven by c2e3777's benchmark on a virtual machine with 32 AMD EPYC cores and one disk. Each program loaded its rows once, with seed 73210. A *turn* was then the calm run on 60 nodes and the bad hour, with one of the seeds 73211 to 73213. The calm run of dc5ddcc began each of 0.3.0's turns. Every run passed its checks, and none was repeated or left out.

`meshrow bench targets` has still not been run whole. Loading 4M rows takes two minutes, a bad hour three to five, and a search for the highest rate three. Each gap of 65M changes takes half an hour to write. We used six nodes where its bad hour has nine, so that one load could serve all our runs.

## Calm

Times are in ms. Each cell has the three turns in order. The network's own p99 was 139, 132 and 124.

| | dc5ddcc | 0.3.0 | c2e3777 |
|---|---|---|---|
| CPU that the host held back in the turn, s | As 0.3.0 | 12; 917; 21 | 2,305; 78; 1,044 |
| p99 lag | 255; 326; 233 | 143; 159; 131 | 142; 137; 139 |
| Excess before the kill, p50 | 49; 85; 54 | 4.5; 11; 4.5 | 4.0; 4.2; 8.5 |
| The same, p99 | 209; 297; 194 | 8.8; 120; 9.2 | 7.4; 10.3; 39 |
| After the kill, p99 | 211; 222; 193 | 8.4; 36; 8.1 | 7.0; 7.5; 14.6 |
| CPU for a row on the median node, µs | 68; 59; 69 | 55; 49; 52 | 45; 47; 53 |
| Bytes that it received for a row | 258; 271; 255 | 93; 85; 91 | 91; 86; 103 |

## The bad hour

Times are in ms, and each cell has the three turns.

| c2e3777 | Small writes' p99 lag | Longest acknowledgement | Reads' p99 | Copies match, s |
|---|---|---|---|---|
| Calm | 130; 120; 131 | 32; 8.8; 30 | 55; 2.4; 165 | 0.1; 0.1; 0.1 |
| Burst | 9,954; 1,538; 5,496 | 582; 120; 176 | 3,816; 91; 353 | 14; 1.4; 5.0 |
| Backfill | 18,661; 221; 216 | 262; 190; 179 | 7,824; 24; 1,716 | 31; 7.2; 12 |
| Delete | 16,617; 205; 19,002 | 332; 152; 689 | 8,017; 58; 2,446 | 31; 7.9; 34 |
| Index | 2,001; 175; 3,859 | 170; 62; 325 | 5,594; 89; 953 | 7.5; 2.5; 5.6 |
| Retries | 165; 145; 144 | 104; 78; 75 | 4,672; 18; 32 | 0.2; 0.2; 0.2 |
| Death | 7,279; 198; 473 | 232; 269; 187 | 5,960; 16; 44 | 11; 3.5; 3.1 |
| Split | 53,003; 17,105; 66,004 | 319; 132; 373 | 21,257; 272; 14,754 | 57; 20; 77 |

| 0.3.0 | Small writes' p99 lag | Longest acknowledgement | Reads' p99 | Copies match, s |
|---|---|---|---|---|
| Calm | 118; 128; 118 | 8.9; 117; 12 | 3.6; 158; 2.7 | 0.1; 0.1; 0.1 |
| Burst | 5,637; 26,415; 5,763 | 748; 1,940; 488 | 68; 2,508; 56 | 8.2; 36; 7.6 |
| Backfill | 3,340; 16,125; 3,758 | 7,973; 11,636; 8,119 | 77; 532; 38 | 17; 38; 19 |
| Delete | 10,103; 7,903; 9,657 | 20,440; 17,703; 21,313 | 40; 28; 21 | 41; 36; 39 |
| Index | 2,075; 2,018; 1,734 | 1,805; 1,817; 1,753 | 28; 13; 15 | 4.3; 4.0; 3.7 |
| Retries | 166; 170; 160 | 64; 60; 54 | 4.3; 5.8; 3.8 | 0.2; 0.2; 0.2 |
| Death | 5,755; 4,863; 4,931 | 514; 459; 316 | 18; 21; 20 | 7.6; 6.7; 7.0 |
| Split | 65,058; 58,371; 55,521 | 865; 631; 437 | 14; 18; 17 | 67; 60; 57 |

The host held back much CPU in two runs of 0.4.0, and in one of 0.3.0. So compare runs with a similar figure in the first row.

| Measure | Target | 0.4.0: run 1 | 2 | 3 | 0.3.0: run 1 | 2 | 3 |
|---|---|---|---|---|---|---|---|
| CPU that the host held back, s | | 2,305 | 78 | 1,044 | 12 | 917 | 21 |
| Small writes' p99 lag in calm, s | 0.25 | 0.13 | 0.12 | 0.13 | 0.12 | 0.13 | 0.12 |
| In a burst of 60,000 rows/s | 0.25 | **10** | **1.5** | **5.5** | 5.6 | 26 | 5.8 |
| As a node dies in such a burst | 0.25 | **7.3** | 0.20 | **0.47** | 5.8 | 4.9 | 4.9 |
| Beside an update of 1M rows | 0.25 | **19** | 0.22 | 0.22 | 3.3 | 16 | 3.8 |
| Beside a delete of 1M rows | 0.25 | **17** | 0.21 | **19** | 10 | 7.9 | 9.7 |
| Beside a new index | 0.25 | **2.0** | 0.18 | **3.9** | 2.1 | 2.0 | 1.7 |
| Beside a retry loop | 0.25 | 0.17 | 0.15 | 0.14 | 0.17 | 0.17 | 0.16 |
| Longest acknowledgement beside 1M rows or an index, s | 0.15 | **0.33** | **0.19** | **0.69** | 20 | 18 | 21 |
| Longest excess then, s | 0.15 | **21** | **0.25** | **21** | 11 | 19 | 11 |
| The update is everywhere, against SQLite alone | 2× | **27×** | **3.9×** | **9.6×** | 16× | 22× | 17× |
| p99 of 20,000 reads/s in calm, ms | 2 | **55** | **2.4** | **165** | 3.6 | 158 | 2.7 |
| In the worst phase | 2 | **21,257** | **272** | **14,754** | 77 | 2,508 | 56 |
| Longest read, ms | 50 | **21,372** | **314** | **14,914** | 211 | 2,736 | 541 |
| Three sides match after 1.5M conflicting changes, s | 10 | **57** | **20** | **77** | 67 | 60 | 57 |
| Most memory, MB | 256 | **321** | **296** | **394** | 492 | 582 | 476 |

The benchmark named the shared disk as a bottleneck in nine of c2e3777's 24 phases, among them all three splits, and in none of 0.3.0's. It named its driver in two and three.

### What this does not show

We know how much CPU the host held back only for a whole turn. So we can only infer that it caused the two bad runs. Even so, they show that a node has little slack. 20,000 reads a second take 1.4 of its three cores, and once it loses some of the rest, reads and large work both queue for seconds. `known_issue_that_a_node_starved_of_cpu_shows_heavy_writes_seconds_late` shows the late writes in simulated time. No test shows the late reads, which depend on the machine.

**Reads were slower than in 0.3.0,** in five phases of eight, even if the new code's calmest run is set against 0.3.0's two quiet ones. They were also slower than in the rehearsal below. [The threads for clients and their locks](short-of-cores.md) changed in between, so we cannot rule out a regression. Time 1135f295 and c2e3777 in turn on a quiet machine first.

## A rehearsal on nine nodes

Commit 1135f295 ran the same bad hour once, on nine nodes and another such machine, with seed 64101. The host held back 20 s. 0.3.0's run beside it reached our limit of 300 s during its checks, and gave no figures.

| Phase | Small writes' p99 lag | Longest acknowledgement | Reads' p99 | Longest read | Copies match, s |
|---|---|---|---|---|---|
| Calm | 118 | 12 | 1.7 | 12 | 0.1 |
| Burst | 166 | 337 | 3.3 | 21 | 0.2 |
| Backfill | 304 | 231 | 5.3 | 32 | 6.7 |
| Delete | 226 | 204 | 13 | 61 | 7.8 |
| Index | 197 | 92 | 37 | 82 | 2.6 |
| Retries | 143 | 98 | 2.8 | 24 | 0.2 |
| Death | 207 | 445 | 3.4 | 35 | 3.3 |
| Split | 12,729 | 173 | 72 | 141 | 15 |

Memory reached 265 MB. On six nodes, one that was killed had caught up after 0.7 s, and in 0.3.0 after 1.1.

## Single runs

These gave the manual's rates and costs. `$F` is [as for the bad hour](figures-of-0.5.0.md#the-bad-hour-on-six-nodes).

```sh
meshrow bench $F --node-cores 2 --write-on n0,n1 --read-rate 0 --sample-every 0 --duration 20
meshrow bench $F --node-cores 2 --burst 0:30:100k --read-rate 100
meshrow bench $F --node-cores 2 --write-on n0 --rate 20k --duration 10 --read-rate 0 --sample-every 0
meshrow bench $F --node-cores 2 --rate 0 --read-nodes 1 --read-rate 20k --duration 5
meshrow bench $F --node-cores 4,4,2 --write-on n0,n1 --rate 200k --duration 5 --warmup 0 --read-rate 0 --sample-every 0
meshrow bench targets --only rate.pg-one
meshrow bench --nodes 60 --regions 30 --read-rate 100 --duration 20 --loss 1 --digests   # in memory
```

Both programs ran the first in turn, on a quiet host. c2e3777 ran the rest in 206 s, during which the host held back 145 s of CPU. 0.3.0 ran them earlier, on quieter machines, with seed 64101.

On four cores, 0.3.0's highest rate with a p99 lag of 1 s was 58,400 rows a second, and 45,300 from one origin. No time was left for those searches on c2e3777.

## Why targets are missed

| Target | Cause |
|---|---|
| Excess on 900 nodes | [The machines' hosts](bad-hour-at-900.md#it-was-the-hosts) stall the receiving node. Even bare datagrams miss the target there |
| Lag in a burst, and every target for rate | One thread applies all rows, at 6 to 12 µs each. [No large part of that is left to cut](last-tenth.md) |
| CPU for a row at low rates | [Syncs and wake-ups](commit-cost.md#where-the-time-goes) for each commit. Fewer commits would add lag |
| One-row writes against PostgreSQL | [Two more threads must wake, and the writer is idle during each sync](own-writes.md#what-is-left) |
| Loading | [Each row is encoded for peers, decoded again and given a version](loading.md) |
| Waits beside large work | [The writer logs and shows the large transaction itself](short-of-cores.md#the-longest-acknowledgement-beside-a-backfill) |
| A large statement's time | [Its query and its merge run one after the other](previews.md#what-is-left) |
| A slow disk | [The kernel's throttle holds the log's own writes](capped-disk.md#the-nodes-own-thread-on-a-quiet-machine) |
| Reads | [The kernel and SQLite alone take over 30 µs](quick-reads.md). So the reading node has no core to spare in any trouble |
| Catching up | [Merging fills both cores](catch-up-timelines.md#the-timelines) |
| Disk writes | [Linux writes back whole blocks of the file](burst.md#disk-writes), and a short run overstates that |
| Memory, and a join at 50M rows | Not traced |

One node or a region that returns after 65M changes has not been timed on this release. Nor has a whole week of absence.
