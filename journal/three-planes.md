# Broadcast: three planes and one tick

**In short.** Our first broadcast saved packets by waiting at each relay, which added over 100 ms to the slowest writes. Now each write takes three routes at once, called *planes*, and waits only briefly at the last relay. A lost packet or a dead relay then costs a few milliseconds.

## The problem

Users wait for their own pair of nodes, so what counts is *excess*: lag less the network's delay for that pair. [The first design](broadcast.md) tuned only the fleet's p99, and spent the slack of near pairs on saving packets. On 60 real processes its excess was 38 ms at p50 and 117 to 125 at p99, or 208 to 241 with 1% loss. Nearly all of it was our own waiting: at the origin's relay, in the spacing by distance, and at the relay abroad. A spare copy was 150 ms behind, and a loss inside a region waited 100 ms or for a summary.

The targets are 6 and 15 ms, 20 under 1% loss and 30 with 5% of nodes failed, for 70 bytes a row on the median node and 120 on any.

## The limits

A bare probe on real links reached 2.4 and 7 ms with no tick, and 5.8 and 11.5 with a tick of 5 ms, before any SQL. A commit costs about 100 µs at best, so a tick of 4 ms costs 4 µs a row at 6,000 rows a second, and adds 2 ms at p50.

A transaction averages five rows and 232 bytes, and a datagram adds about 55. So a node that gets batches needs 48 bytes a row, one that gets each transaction alone 58, and a spare entry, which gets both, 106 before summaries. Sending 48 bytes a row to 14 nodes is 32 Mbit/s. One origin that made all writes and sent three copies to 59 regions would need 490.

## The design

Every write takes three planes. On each, an exit of the origin's region copies it at once to an entry of every other region. The first entry batches, and the others hold their copies for 7 and 14 ms.

- **Exits, where the probe has none.** If every origin sent straight to 177 entries, 900 nodes would each keep 177 links open and have to learn for themselves which entries are dead. Most write once in 1.4 s, so nearly every write would need 177 answers. With exits, three nodes a region keep 59 links each, and use them 20 times a second. The hop costs 0.25 ms in the model. A frequent origin skips it on the first plane.
- **Fixed entries.** Spreading spare copies over a region would lower the worst node's bytes. But then no spare could take over the batching when the first entry dies, and every node would wake for single transactions.
- **A spare stops waiting** once a copy has gone overdue with no batch heard from the entries ahead. So a dead first entry costs 7 ms once, and not for every write until exits notice.
- **Answers in place of receipts.** Failure detection now only restores the redundancy, so it can be slow and rare: an ask every 0.5 s, three tries. Only the first plane keeps what it sent.
- **Loss inside a region** is mended by numbering batches and asking for a skipped one. Acknowledging each batch would double the packets of every node.

Spacing, hurrying, the wide and busy modes, delayed receipts and the probes that kept links warm are gone.

## What each part gains

Simulated, with 300 nodes in 60 regions, 6,000 rows a second and 1% loss between regions. One run of 3 s each, on one seed, changing one thing at a time. `experiments/broadcast/switches.patch` has the switches.

| | Excess p50 / p99 / p99.9, ms | Bytes a row: median, worst node | Commits a second |
|---|---|---|---|
| As shipped | 5.1 / 11.1 / 14.2 | 62, 118 | 267 |
| One plane | 5.2 / 457 / 945 | 55, 68 | 261 |
| Two planes | 5.1 / 11.4 / 59 | 57, 115 | 267 |
| A tick of 2 ms | 3.8 / 8.9 / 11.0 | 62, 120 | 514 |
| A tick of 5 ms | 5.7 / 12.1 / 15.8 | 62, 118 | 216 |
| No origin is its own exit | 5.1 / 11.0 / 14.2 | 62, 118 | 267 |
| TCP only | 5.6 / 15.1 / 23.9 | 75, 131 | 330 |
| As shipped, with 5% loss | 5.2 / 14.2 / 346 | 62, 115 | 312 |

The tick is 4 ms because real processes add about 1.4 ms to the simulator's median, which leaves exactly the target. The third plane buys p99.9, and keeps two alive while one node is dead. Being one's own exit gains nothing that the model shows. We kept it because a hop inside a region takes over 1 ms on tunnelled networks, but did not measure it there. The model's TCP does not slow down for loss, so it flatters TCP: see [datagrams](datagrams.md).

## Where the milliseconds go

Medians. The steps come from taking costs out of the simulator one at a time, with 120 nodes in 8 regions.

| Step | Takes, ms | Limit |
|---|---|---|
| Two hops inside regions, wake-ups and packets | 1.0 | 0.25, for the one hop from the entry |
| The tick | 1.8 | 0, at four times the commits |
| The origin's and the receiver's commits | 2.1 | 0.6 for two syncs, and 0.3 for the rows of a batch |
| Sixty regions in place of eight | 0.2 | |
| What 60 real processes add: HTTP, SQL, link shaping, and the driver's polling each millisecond | 1.4 | about 0.5 is the polling |

## The simulator against real runs

| Excess p50 / p99 / p99.9, ms | Simulated | Three real runs |
|---|---|---|
| 60 nodes in 30 regions | 4.6 / 7.4 / 8.3 | 6.0 to 6.1 / 11.6, 12.0, 49 / 18 to 252 |
| The same with 1% loss | 4.7 / 11.9 / 252 | 6.1 to 6.5 / 15.2, 16.4, 77 / 254 to 282 |
| 300 nodes at 1,000 rows a second | 3.0 / 6.8 / 8.2 | 22 to 29 / 52 to 84 / 66 to 96 |

It is 1.5 ms low at p50 and about 4 at p99, and it predicts the tail under loss. It knows nothing of nodes that share cores: the 300 processes needed 30 of the machine's 32. Its costs for a packet and a wake-up are estimates from the transport, and were not fitted to these runs.

## What failed, and wrong guesses

- **Mending flooded a thin link.** A node that returned from a cut asked for the 64 batches that it had missed, three times each, and its catching up stood still for 14 s behind them. The fault simulator found it. Now only the last 16 batches of the last 0.5 s are sent again.
- **Datagrams made bulk edits slower**: 777 ms on real links, against 530. Ordinary traffic had kept TCP's window wide, and now a 64 KiB piece waited for slow start. A helper abroad also had to dial. The simulator showed it once it modelled slow start. Such a transaction is now cut into 4,700-byte pieces, each of which crosses once in datagrams and once by TCP: the simulated maximum fell from 882 to 456 ms. With 1% loss some piece nearly always waits for its TCP copy, and it is still 865.
- **We expected staggered terms to hide a change of relays**, and deleted the dialling ahead. But the planes must use different nodes, so in a region of five one change can move all three. The maximum was 671 ms. With dialling ahead again it is 149.
- **A prompt empty batch after every lull** would follow 30% of the batches at 200 transactions a second, and wake every node for nothing. It now waits 40 ms unless the region has lost a batch lately, which leaves 0.03%. Both shares are computed.
- **The longer tick did not rescue a full machine.** With 300 processes at 1,000 rows a second, each took 0.1 of a core where the old design took 0.04, and the fleet's p99 was 168 to 186 ms against 145 to 148. The tick is eight times the entry's own lateness. That factor is reasoned, not tuned, and we did not see how far the tick grew. The engine's thread may stay punctual while writers starve.

## What to try next

[The next entry](mending.md) took up the first and fourth of these, and changed the tick.

- Stretch the tick by the time that the entry's writer waits for a core, and measure 300 processes at 400 and 1,000 rows a second.
- Send spare entries only the ids of a batch. That would take the worst node from 123 bytes a row to about 80, and pay for a third copy into regions of two, where p99.9 under loss is 250 ms.
- Send parity with a bulk edit's datagrams in place of the TCP copy.
- When every copy is lost, let the entry ask the exit at once, and pass the answer to its region. Today each node waits for repair, and a busy origin's later writes wait with it.
- With a third of the nodes frozen, all three planes fail for a sixth of the pairs until exits notice, and p99 excess is 470 ms.
