# Broadcast: region relays with a spare plane

## The problem

The first push was random fanout. At 900 simulated nodes it gave each node about nine copies of every write and each region 136, against targets of 90 bytes a row and 2.5 copies. Its p99 lag was 91 ms over the network's own, where 50 is allowed.

## Options

All four ran under the same engine, on the same seed of the Larkspan workload: 6,000 row changes a second in 60 regions, simulated, one run each. Bytes are what the mean node's transport receives. A row's encoded effect is 42 bytes. The floor is 131 to 134 ms.

| Design | Nodes | Lag p50 / p99, ms | Bytes a row | Copies into a region | Busiest sender, Mbit/s | Frames a second, fleet |
|---|---|---|---|---|---|---|
| Random fanout | 100 | 112 / 200 | 337 | 12 | 17 | 142,000 |
| | 900 | 133 / 225 | 438 | 136 | 22 | 1,627,000 |
| Plumtree | 100 | 295 / 701 | 127 | 4 | 8 | 91,000 |
| | 900 | 358 / 773 | 135 | 38 | 9 | 830,000 |
| Relays, one entry | 100 | 79 / 152 | 52 | 1.0 | 30 | 60,000 |
| | 900 | 81 / 155 | 52 | 1.0 | 30 | 123,000 |
| | 2,000 | 81 / 155 | 57 | 1.0 | 30 | 193,000 |
| Relays, two entries | 100 | 79 / 152 | 80 | 1.9 | 30 | 85,000 |
| | 900 | 81 / 155 | 55 | 2.0 | 30 | 159,000 |
| | 2,000 | 81 / 155 | 58 | 2.0 | 30 | 230,000 |

The runs of random fanout and Plumtree at 2,000 nodes did not finish in the three minutes that we gave them.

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

We ship two entries. One entry is cheaper and as fast while nothing fails, and its fleet-wide p99 survives frozen nodes too, which we had not expected. Packet loss decided it: 453 ms against 242. Random fanout has the best worst case under failure, at eight times the bytes. The second entry costs about 3 bytes a row at 900 nodes, because a spare copy stops at the node that receives it unless the main copy fails to come.

Plumtree never came to rest. With hundreds of origins, floods from different sources meet at different links, so they prune the tree in several places at once and grafts keep mending it: three copies a node, and 25,000 repair pulls a second. Ours is the paper's algorithm on a fixed random graph of degree six, without its optimisation of the tree, so a tuned one would do better on bytes. It could not on lag: a shared tree that is blind to regions crosses the world several times.

## Decisions inside the design

- **Duties, not roles.** A message says what its receiver must do, and any node does it. So there is nothing to agree on, and a sender can replace a relay on its own evidence within a second. Fleet-wide verdicts take seconds, and push ignores them.
- **One main entry for a region, not one for each pair of regions.** Spreading the entries would even out the load, but each node would hear from 15 unaligned senders and commit for each. A commit costs as much as dozens of rows.
- **Sharing uplinks.** A bulk edit is about 170 KB, and 59 copies take 270 ms at 300 Mbit/s; 10 MB would take 16 s. A relay that is behind hands pieces to nearby regions' relays. The 10 MB transaction went from 15.4 s (pulled from neighbour to neighbour) to 1.5 s.
- **20 ms batches in a region.** On 300 processes at 2,000 rows a second, 35 ms saved 9% of a plain node's CPU (32 to 36 µs a row, against 35 to 38) and cost 10 ms at the median; p99 was 168 to 176 ms against 158 to 174. The three runs of each differed in allocator and scheduling class, neither of which made a clear difference.
- **No compression.** The row codec already packs hex ids and repeats, and the mean node is at 55 bytes. We did not build it.

## What failed, and wrong guesses

- **Relays committed once for each frame.** Handing a relay's engine each transaction as it came cost 144 µs a row, against 52 on other nodes. Now a relay serves itself together with its region.
- **One spare entry for a region** received 105 bytes a row. Spare copies need no batching, so each source region now picks its own entry, and the worst node at 900 is at 63.
- **We expected the spare plane to hide a change of relay.** Both planes often changed together, and the region lagged 680 ms while connections were dialled. The next relays now dial 3 s ahead: 177 ms.
- **The bulk lane made bulk edits slower**, 930 ms against 470. Its connections are nearly always closed, and dialling takes two round trips. Transactions up to 512 KiB now go in the live lane.
- **Modelled loss flattered us.** With real packets dropped, the test machine's default of BBR hid a limit that most servers would meet. Under Reno, 600 rows a second from each region outran the congestion window and p99 was 1,605 ms; at 100 rows a second it was 253. Connections now ask for BBR, and six of seven runs at the high rate gave 279 to 361 ms. The seventh gave 1,453, and an earlier one under BBR 632, both with the machine at a load over 130; we did not prove that to be the cause. CUBIC, the usual default, could not be selected in the test namespaces.
- **Naps for relays.** A main relay spends most of its CPU on waking for small frames, so we let its thread sleep 2 ms between polls (`experiments/broadcast/relay-naps.patch`). The busiest node took 92 and 98 µs a row with naps, 91 and 110 without. That machine was saturated, which batches wake-ups by itself, so the idea is unproven rather than refuted.
- **We expected the network to limit 300 processes.** It is CPU. With the first store they saturated 32 cores at 2,000 rows a second and p99 was 418 to 452 ms; the faster store alone brought it to about 180. The engine threads then used 11 of the 32 cores, mostly on relays, and the writers 13, so wake-ups on relays are the next thing to cut.
- **300 processes cannot share their machine.** Three more runs at 2,000 rows a second, beside other work (load 324, about half the cores), passed every check with p99 of 764, 3,997 and 9,299 ms.
