# Broadcast: region relays with a spare plane

This is the design of commit 83c2cea. [Three planes](three-planes.md) have since replaced its spacing, receipts and spare plane.

## The problem

The first push was random fanout. At 900 simulated nodes it gave each node about nine copies of every write and each region 136, against targets of 90 bytes a row and 2.5 copies. Its p99 lag was 91 ms over the network's own, where 50 is allowed.

## Options

The relay designs in this section are as first built; later sections have what changed. All four ran under the same engine, on the same seed of the Larkspan workload: 6,000 row changes a second in 60 regions, simulated, one run each. Bytes are what the mean node's transport receives. A row's encoded effect is 42 bytes. The floor is 131 to 134 ms.

| Design | Nodes | Lag p50 / p99, ms | Bytes a row | Copies into a region | Busiest sender, Mbit/s | Frames a second, fleet |
|---|---|---|---|---|---|---|
| Random fanout | 100 | 112 / 200 | 337 | 12 | 17 | 142,000 |
| | 900 | 133 / 225 | 438 | 136 | 22 | 1,627,000 |
| | 2,000 | 136 / 226 | 497 | 329 | 26 | 4,015,000 |
| Plumtree | 100 | 295 / 701 | 127 | 4 | 8 | 91,000 |
| | 900 | 358 / 773 | 135 | 38 | 9 | 830,000 |
| | 2,000 | 387 / 831 | 140 | 83 | 10 | 1,814,000 |
| Relays, one entry | 100 | 79 / 152 | 52 | 1.0 | 30 | 60,000 |
| | 900 | 81 / 155 | 52 | 1.0 | 30 | 123,000 |
| | 2,000 | 81 / 155 | 57 | 1.0 | 30 | 193,000 |
| Relays, two entries | 100 | 79 / 152 | 80 | 1.9 | 30 | 85,000 |
| | 900 | 81 / 155 | 55 | 2.0 | 30 | 159,000 |
| | 2,000 | 81 / 155 | 58 | 2.0 | 30 | 230,000 |

Random fanout and Plumtree at 2,000 nodes ran later, and were measured for 2 s.

![p99 lag against fleet size](lag-by-size.svg)
![Bytes against fleet size](bytes-by-size.svg)
![p99 lag through a failure](lag-through-failure.svg)

At 900 nodes, under faults:

| Design | 5% frozen: p99, worst node's p99, maximum | 1% loss: the same |
|---|---|---|
| Random fanout | 229, 284, 309 | not run |
| Plumtree | 804, 1,018, 2,597 | not run |
| Relays, one entry | 161, 1,435, 2,734 | 453, 681, 1,786 |
| Relays, two entries | 158, 799, 1,578 | 242, 277, 825 |

On 300 real processes sharing 32 cores, one run each unless three are shown. The losers held 8,000 rows and the shipped design 100,000. The virtual machine lost 2% to 20% of its CPU time to its host, and the losers ran near the upper end, so their lag is overstated.

| Design | 500 rows/s: p99, ms | Bytes a row | Cores, median node | 2,000 rows/s: p99, ms | Bytes a row |
|---|---|---|---|---|---|
| Random fanout | 389 | 369 | 0.089 | 608 | 300 |
| Plumtree | 1,080 | 188 | 0.074 | 960 | 156 |
| Relays, one entry | 148 | 72 | 0.026 | 196 | 50 |
| Relays, two entries | 165 | 90 | 0.048 | 504, 182, 193 | 73, 69, 67 |

We ship two entries. One entry is cheaper and as fast while nothing fails, and its fleet-wide p99 survives frozen nodes too, which we had not expected. Packet loss decided it: 453 ms against 242. Random fanout has the best worst case under failure, at eight times the bytes. With the later changes it is 433 against 265, and with 5% frozen the worst node's p99 is 418 against 277. The second entry costs about 3 bytes a row at 900 nodes, because a spare copy stops at the node that receives it unless the main copy fails to come.

Plumtree never came to rest. With hundreds of origins, floods from different sources meet at different links, so they prune the tree in several places at once and grafts keep mending it: three copies a node, and 25,000 repair pulls a second. Ours is the paper's algorithm on a fixed random graph of degree six, without its optimisation of the tree, so a tuned one would do better on bytes. It could not on lag: a shared tree that is blind to regions crosses the world several times.

## Decisions inside the design

- **Duties, not roles.** A message says what its receiver must do, and any node does it. So there is nothing to agree on, and a sender can replace a relay on its own evidence within a second. Fleet-wide verdicts take seconds, and push ignores them.
- **One main entry for a region, not one for each pair of regions.** Spreading the entries would even out the load, but each node would hear from 15 unaligned senders and commit for each. A commit costs as much as dozens of rows.
- **Sharing uplinks.** A bulk edit is about 170 KB, and 59 copies take 270 ms at 300 Mbit/s; 10 MB would take 16 s. A relay that is behind hands pieces to nearby regions' relays. The 10 MB transaction went from 15.4 s (pulled from neighbour to neighbour) to 1.5 s.
- **20 ms batches in a region, at first.** On 300 processes at 2,000 rows a second, 35 ms saved 9% of a plain node's CPU (32 to 36 µs a row, against 35 to 38) and cost 10 ms at the median; p99 was 168 to 176 ms against 158 to 174. The three runs of each differed in allocator and scheduling class, neither of which made a clear difference.
- **No compression.** The row codec already packs hex ids and repeats, and the mean node is at 55 bytes. We did not build it.

## The tail after a failure

With 5% of 900 simulated nodes frozen, the fleet's p99 was fine, but the worst node's was 799 ms and the maximum 1.6 s. The spare plane hides one fault. The tail was two at once: a frozen main relay at one end and a frozen spare at the other, or a frozen node inside the region's tree. Those waited for a timeout with 300 ms of fixed slack and two round trips, and then for two more to dial the replacement.

- **Timeouts follow the link.** They allow one round trip, 100 ms, and twice the most that receipts have lately been late. Dialling and large batches keep the old allowance. A false doubt costs only a second copy.
- **Links that a failure needs are kept open.** On virtual machines, a path that was unused for half a minute could also take seconds to wake. Probing every 12 s from both ends took an idle node from 6 frames a second to 14, and failed the test that allows 10. It is now every 23 s, and the two ends take turns.

| 600 nodes at 1,500 rows/s, one seed: worst node's p99 / maximum, ms | 5% frozen | 5% killed | Rolling restart | 5% deaf |
|---|---|---|---|---|
| Before | 718 / 1,514 | 249 / 836 | 267 / 678 | 1,095 / 3,925 |
| After these two | 219 / 710 | 176 / 347 | 218 / 602 | 561 / 3,858 |

Of three other seeds with frozen nodes, two had maxima of 605 and 712 ms and one 1,175. A receipt delay of 150 ms in place of 250 did not move that one, and nor did warming the links between understudies. We did not trace it; three faults in a row would add up to about that.

Warm links cost an idle fleet of 300 processes about 0.05% of a core on the median node, and 0.1 to 0.3% on the busiest.

Another price shows under 1% loss, where stalls cause false doubts: at 300 nodes, 8% more frames and 14% more commits, with the same p99. The worst node's p99 there was 283 to 498 ms in three runs, against 293 and 355 before.

## Spending the slack of near regions

p99 belongs to the few pairs of regions that are half a world apart. Every other pair has time to spare, and an even pace wastes it. These are 180 simulated nodes at 6,000 rows a second, over a floor of 135 ms.

| A region's batches | Lag p50 / p99, ms | Commits a second on a node |
|---|---|---|
| Every 20 ms | 80 / 155 | 57 |
| Every 10 ms, with short bursts allowed between regions | 73 / 147 | 107 |
| Every 20 ms, or 10 for writes from afar | 78 / 148 | 72 |
| Every 30 ms, or 6 for writes from afar | 82 / 148 | 59 |
| Every 28 ms or 6, with short bursts allowed between regions | 80 / 145 | 63 |

So hurrying only what has come far beats halving the pace, at little more than the old cost. "Afar" is a constant, 132 ms less the crossing. Measuring it against each fleet's own farthest region would hurry a third of all writes in a fleet of three regions.

**Then real machines overruled the simulator**, whose engines take no time. On one-core virtual machines with a tunnelled network, each packet cost about 100 µs, acknowledgements included. With 49 regions, the relay of a busy region sent 3,600 frames a second and filled its core, and p99 was 520 ms. The same slack pays for that: a busy relay spaces its batches to each region by what the region has to spare, from 20 ms to 120.

| The same 180 nodes | Lag p50 / p99, ms | Frames a second, fleet |
|---|---|---|
| A batch every 10 ms to every region | 80 / 145 | 111,000 |
| Spaced, and hurried at 8 ms | 111 / 158 | 80,000 |

The spare plane and the regions' trees are about 45,000 of each, so the main relays' frames halve. We gave back all that hurrying had gained, and 30 ms of the median, because a relay without CPU loses hundreds. A fleet under about 2,000 rows a second is not spaced. A spare copy now says how long its main one may be held, or it would be passed down first.

Not built, for lack of time: connections that carry both directions, so that acknowledgements ride on data; separate nodes for sending and receiving; and a spare plane that is one stream from the nearest region, in place of 59 from everywhere.

## Stepping down

Among 183 one-core machines, a main relay on a slow one had no CPU left for its writer. It fell 10 s behind for two minutes and kept the duty, because its receipts were on time and nobody doubted it. Only the node itself can see this.

So every push message says whether its sender is willing, reluctant or declining, and senders pass over one that declines. A relay declines for 15 minutes once its writer has been over 150 ms late for about 1.5 s, and only if its understudy says that it is willing. Without that condition a burst, which slows every node, would send the duty round the region. It goes on doing whatever it is sent, so the change loses nothing. Withholding receipts would have needed no new field, but every sender would have waited out a timeout and sent again.

The thresholds are reasoned, not tuned: one bulk edit holds a writer for up to 0.8 s on those machines, and must not count. A spare relay does not step down.

## What failed, and wrong guesses

- **Relays committed once for each frame.** Handing a relay's engine each transaction as it came cost 144 µs a row, against 52 on other nodes. Now a relay serves itself together with its region.
- **One spare entry for a region** received 105 bytes a row. Spare copies need no batching, so each source region now picks its own entry, and the worst node at 900 is at 63.
- **We expected the spare plane to hide a change of relay.** Both planes often changed together, and the region lagged 680 ms while connections were dialled. The next relays now dial 3 s ahead: 177 ms.
- **The bulk lane made bulk edits slower**, 930 ms against 470. Its connections are nearly always closed, and dialling takes two round trips. Transactions up to 512 KiB now go in the live lane.
- **Modelled loss flattered us.** With real packets dropped, the test machine's default of BBR hid a limit that most servers would meet. Under Reno, 600 rows a second from each region outran the congestion window and p99 was 1,605 ms; at 100 rows a second it was 253. Connections now ask for BBR, and six of seven runs at the high rate gave 279 to 361 ms. The seventh gave 1,453, and an earlier one under BBR 632, both with the machine at a load over 130; load was very likely the cause. On a quiet machine six later runs gave 259 to 287 ms, with up to two bulk edits each. Ten runs on the busy machine, of old and new code, gave 419 to 6,550: in each of the five over 1,400 the driver itself had stalled for 2 to 5 s. CUBIC, the usual default, could not be selected in the test namespaces.
- **Naps for relays.** A main relay spends most of its CPU on waking for small frames, so we let its thread sleep 2 ms between polls (`experiments/broadcast/relay-naps.patch`). The busiest node took 92 and 98 µs a row with naps, 91 and 110 without. That machine was saturated, which batches wake-ups by itself, so that proved nothing. [Reading together](transport.md#reading-together) took its place.
- **We expected the network to limit 300 processes.** It is CPU. With the first store they saturated 32 cores at 2,000 rows a second and p99 was 418 to 452 ms; the faster store alone brought it to about 180. The engine threads then used 11 of the 32 cores, mostly on relays, and the writers 13. With fewer wake-ups, fewer frames and a faster writer, the fleet takes about 19 cores where it took 25, and p99 is 152 to 157 ms. At 6,000 rows a second a plain node alone needs 0.09 of a core, so 300 of them do not fit.
- **Other timing exposed a race in joining.** A newcomer's first question to the voters could overtake the batch with its own joining. They had no address to answer, and it waited 500 ms. They now keep the question.
- **300 processes cannot share their machine.** Three more runs at 2,000 rows a second, beside other work (load 324, about half the cores), passed every check with p99 of 764, 3,997 and 9,299 ms.
