# Bursts on 900 nodes

## The problem

On [900 real nodes of 0.4.0](bad-hour-again.md#why-the-bursts-still-miss), 60,000 rows a second left one node in twenty seconds behind. The suspects were relay duty, syncs and waits for a core. The writer and the transport have been rebuilt since.

## One machine

We put one real node on two pinned cores, among 899 [stand-ins](../experiments/stand-ins/README.md). Whole engines for them would have needed about 30 cores, so they have only the broadcast and the transport. Each row is one burst of 60,000 rows a second for 20 s, with LTO, on a busy machine and its disk.

| Duty | Frames in and out, in 35 s | Engine, % of a core | Writer | All | The worst 5 s's p99, ms |
|---|---|---|---|---|---|
| None | 25,000; 13,000 | 13 | 43 | 71 | 216 |
| First exit | 34,000; 49,000 | 16 | 55 | 88 | 220 |
| Main entry | 241,000; 167,000 | 27 | 48 | 94 | 149 |

So no duty takes a whole core. Busy programs on the node's cores were a poor model of a slow host: asking for 25, 45 and 62% gave 191, 835 and 427 ms.

## The question for many machines

**Do 900 real nodes with two pinned cores each hold a p99 lag of 250 ms through the bursts? If not, which nodes miss, and what do their own accounts say?**

Stand-ins are never slow, so one machine cannot show what a late relay, helper or origin does to the others. Nor does it have the hosts on which the miss was seen. The fleet needs 900 cores for the burst alone.

The smallest cluster with two cores a node has 225 machines of eight cores, and two more for the driver and the checker. It plays only the three bursts, which takes 110 s.

## The run

Commit 0b295b3d ran once, built with LTO, with 4M rows. It cost 359 core-hours. Delays were modelled, and nodes did not trace their writes. The driver's processes and the machines' tunnels shared the nodes' cores. 897 empty nodes joined in 90 s. [The results](../experiments/machines/results/900-nodes-bursts.txt) have every figure.

**The run failed its checks, so its times are a diagnosis, and no figures.** [One machine](#one-machine-did-not-come-back) did not catch up. The benchmark was still waiting for it when we ended the run, so nothing accounted for the driver's writes.

| Small writes' lag, ms | p50 | p99 | 0.4.0's p99 | p99 where neither end's host took over 10% |
|---|---|---|---|---|
| Calm | 80 | 154 | 154 | |
| 66,000 rows/s for 10 s | 162 | 5,809 | 5,943 | 463 |
| The same, with 5% killed halfway | 230 | 5,654 | 4,758 | 1,489 |
| 60,000 rows/s for 20 s | 161 | 4,645 | 3,213 | 1,446 |

The excess in calm was 12 ms at p50 and 66 at p99.

## The stragglers are on hosts that take their time

Each node reported its own p99 for its worst 5 s. These are from the long burst.

| Nodes | Count | The median one's p99, ms | Its writer ran, % | And waited for a core | Its engine ran |
|---|---|---|---|---|---|
| With no duty | 560 | 699 | 48 | 14 | 17 |
| Main entries | 61 | 671 | 46 | 18 | 34 |
| Spare entries | 242 | 703 | 48 | 17 | 26 |
| Busy origins | 25 | 711 | 50 | 15 | 21 |
| Whose host took under 3% | 280 | 679 | 47 | 13 | 19 |
| 3 to 10% | 360 | 699 | 49 | 14 | 19 |
| 10 to 25% | 204 | 711 | 49 | 17 | 19 |
| **Over 25%** | **56** | **3,615** | 46 | 20 | 18 |

**We had suspected relay duty and syncs, and both were wrong.** A main entry's engine does twice the work, and it lags no more. In the first burst, 34 nodes gave `core` as their cause and 15 `cpu`, and the table's last row had 55 nodes. That is the one in twenty.

Even a healthy node's own p99 is 0.7 s, probably since it counts the writes that stragglers make. Those are acknowledged late and leave late. One of the 45 busy origins was on the worst machine, and made over 1% of all writes.

## A starved writer did not get its core

A saturated writer [keeps the node's other threads off its core](sustained-rate.md). It counted as saturated once it ran, or waited to run, for 80% of the time. But Linux counts what the host takes as neither. The worst stragglers' writers were seconds behind, and showed 53 to 78%. So the rule was off where it was most needed.

Among the stand-ins, stopping the node for 55% of every 10 ms hides time in the same way. Pinning its threads by hand in every other 3 s then gave 61,000 to 74,000 rows a second, against 52,000 to 62,000 without. It won each of five pairs.

| Option | Fault |
|---|---|
| Read the stolen time from `/proc/stat` | It is counted in steps of 10 ms, and misses other ways to lose time |
| Count a writer as saturated whenever it has work | One that waits for its disk would crowd the other threads onto one core for nothing |
| **Leave out the time that batches lose, up to half of all** | Chosen. A writer that is never idle gets its core from 40% |

| Stopped for 55% of the time, in memory, alternately | The worst 5 s's p99, ms | Writer ran, % | And waited |
|---|---|---|---|
| Before | 3,615; 2,959; 5,919 | 28 to 34 | 20 to 27 |
| After | 1,039; 1,103 | 39 | 8 to 11 |

The burst's other windows then had 171 to 419 ms. A third run with the change is left out: the stand-ins ended in the middle of it, as the duties changed. The later build also had one change to the transport.

This does not make a host give two cores. At 60,000 rows a second the writer needs nearly half of one, so a host that takes more still leaves it behind. The change has not run on real hosts.

## One machine did not come back

The host of the machine with the three seeds took 50 to 60% of its time throughout. Its four nodes fell behind in the first burst, and were still catching up when the second began. After the kill they stopped answering in time, and [689 nodes dialled them](bugs/every_node_dials_every_suspect.md) for 70 s.

Two of them turned to snapshots of 50 MB, of which the one that we looked at took 130 s to come. The other two had no room for one, and pulled. The four shared a disk of 7.8 GB, and each had 0.8 GB of tables, 0.3 to 0.6 of patches, and 0.3 of log and history. A merge asks for 2 GB.

Two minutes after the last write, they lacked 200,000 to 330,000 transactions, and said so. The other 896 nodes lacked nothing. The checker reported `converges` as broken, and with it `saved`, `strict` and `one-schema`, since its last scan of one of those nodes lacked writes. It found no wrong read.

## What to try next

1. [Let only the voters judge suspects](bugs/every_node_dials_every_suspect.md).
2. Find why the median excess between quiet hosts is 70 ms in a burst, where the stand-ins' median lag rises by under 30. Ticks that have grown to 20 ms are the first suspect. A run with `TRACE` would show the legs.
3. A p99 of 250 ms over all pairs needs hosts that give what they sell, or a writer that needs a quarter of a core.
