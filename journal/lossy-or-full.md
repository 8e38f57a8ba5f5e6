# A lossy path, or a full one

**In short.** The transport answered loss by sending more, and heavy loss by falling back to TCP. So a full link collapsed, and a lossy one was seconds behind. It now tells the two apart by the queue that datagrams meet. At 30% loss a region's p99 lag went from over 13 s to about 0.25. [Full links](full-links.md) has the overlay's half of this work, and [the manual](../docs/internals/transport.md) the rules.

## The problem

An independent stress test, by a model, carried real TCP and UDP through a TUN device with delay, loss and a queue. Our own link model had shown none of what it found:

| Link | p99 lag at 0.5.0 | Cause in the transport |
|---|---|---|
| A region loses 20% | 1 to 7 s | Over one loss in eight counted as congestion, and frames went to TCP |
| One node loses 15%; 30% | 2 to 5 s; 13 to 17 | The same |
| 2.7 times the room for one copy | 26 s | Less loss than that counted as a bad link, and got a second copy |
| 10 MB of bulk on 10 Mbit/s | 16 to 27 s, for other nodes | BBR fills the queue that small writes share |

**The limits.** From Singapore to Frankfurt takes 75 ms, so one repeat costs 225 and a second cannot fit in 250. A lost write also holds up its origin's next 20 or so. For a p99 of 250 ms, about one write in 2,000 may need a repeat there. At 20% loss that takes five copies in all. A perfect code over a long window would take 1.25.

## Method

Unless it says otherwise, a figure is from that test's setup: nine nodes in three regions, 6,000 row changes a second, and lag as p50/p99/max in ms. Single runs were on four cores of a machine with a load of 50 to 190. The TUN program then stalls, which looks like a queue. That made the figures rough, but it found two of the faults below.

## What each step gave

| Step | 20% loss | 30% loss | Beside bulk |
|---|---|---|---|
| 0.5.0 | p99 of 1,000 to 7,200 | | p99 of 16,000 to 27,000 |
| Repeats, and copies by the loss that has no queue | 77/105/218 | 2,859/14,321/17,906 | 13,532/31,983/35,397 |
| Loss is learnt between queues, and a vain cut is undone | | 88/3,586/7,258 | |
| A lossy path stays open. The overlay sends spare copies once, and heavy origins as bulk | | 87/1,461/1,998 | 473/6,116/6,824 |
| The live lane in datagrams | | 85/1,051/1,525 | |
| Bulk is really paced, and TCP really given more time | | 78/233/296 | 86/168/241 |

The last row also had real-time priority, so part of its gain is a quieter machine. The third row joins two changes, which we did not run apart.

With a link of 1.3 times one copy, which came suddenly, lag was 91/267/456 over 40 s, and 90/190/410 without the first three. An `iperf3` flow on a link of 10 Mbit/s got 6.3 with CUBIC and 6.3 to 7.1 with BBR, of the 7.3 that one copy leaves. Those flows keep the queue full, so our p99 was 340 to 390 ms beside them.

## On a quiet machine

Commit c8b5a132, with the overlay's changes, ran each case once on four cores of its own. Each span includes the moment when the link turns bad.

| Link | Lag | The target of 250 ms at p99 |
|---|---|---|
| A region loses 20% | 80/214/299 | Met |
| 30% | 81/245/391 | Met; the target there is 1 s |
| One node loses 15% | 14/69/91 | Met |
| 2.7 times the room for one copy | 80/113/153 | Met |
| 1.3 times | 80/367/768 | Missed |
| Other origins, beside 10 MB of bulk on 10 Mbit/s | 84/359/471 | Missed |

We have no trace of either miss. The first is probably the overflow before spare copies stop, as in the run above. The second may be BBR's start, since bulk has no limit until it has met a queue.

On good links, 0.5.0 and that commit ran `meshrow bench --nodes 9 --regions 3 --rows 20k --duration 10` in turn, three times each. The commit also has all other changes since 0.5.0. In its first two runs the host held back 21 to 23 s of CPU, against 1 to 8 in the rest.

| | Excess at p99, ms: 0.5.0 | Now | CPU, µs a row: 0.5.0 | Now |
|---|---|---|---|---|
| Calm | 12.3, 12.8, 12.4 | 14.3, 15.1, 11.2 | 74, 72, 71 | 71, 69, 74 |
| 1% loss | 16.1, 15.3, 17.4 | 22.1, 17.1, 14.2 | 73, 72, 71 | 76, 72, 71 |
| A node is killed, a relay if one can be | 12.0, 12.1, 11.2 | 14.1, 16.2, 13.0 | 71, 70, 68 | 75, 72, 68 |

CPU is unchanged. Lag was worse in the two starved runs, and in the third only after the kill. So "no worse" is not shown.

## The choices

**The receiver measures the queue.** Each datagram has two more bytes, for its sender's clock. Round trips would have needed no new bytes. But a sound path asks for a report only every 0.5 to 3 s, and a link at twice its rate fills a queue of 100 ms in less than that. Asking more often would cost every good link packets. The sender still caps the figure by the round trip, so that a clock's jump cannot feign a queue.

**Classes give way at different queues.** A region's link is shared by hundreds of senders, and each sees only its own few packets. We considered a rate for each region, handed out by its entry. That needs a protocol, and misses a bottleneck at the sender's end. But every sender sees the same queue. If each changes its rate by a factor, the sum does too, however many they are.

**Bulk stays on TCP,** with `SO_MAX_PACING_RATE` set from that queue. Our own reliable stream would need flow control, and [cost the receiver's CPU](transport.md) on every good link.

**The live lane leaves TCP on a lossy path.** First we only made TCP more patient, with linear timeouts and 20 s before it gives up. Pings still timed out, and one pull took 3 to 8 s. The tunnel is about 200 lines, since repeats were already there.

**A frame lives for a second.** After that, repair fetches it once, where the queues would have delivered it three times. This also ends most of [the burst that queued on a cut link](bugs/burst_queues_on_a_link_cut_while_idle.md).

## Parity against copies

We built Reed-Solomon parity on one path, with the library `reed-solomon-simd` ([the patch](../experiments/packet-loss/parity.patch)). It covers a run of up to 16 datagrams or 20 or 50 ms, and aims at the same 1% of repeats as the copies do. These are both real ends over a modelled link: 75 ms each way, frames of 100 to 1,000 bytes, 300 s, and no spare planes. Each cell has the bytes sent for each byte offered, and then the p99 of lag in order, in ms.

| Loss | Frames a second | Copies | Parity, 20 ms | Parity, 50 ms |
|---|---|---|---|---|
| 10% | 3 | 2.2; 287 | 2.2; 265 | 2.1; 333 |
| | 125 | 2.3; 229 | 1.9; 238 | 1.6; 259 |
| | 700 | 2.3; 230 | 1.5; 252 | 1.5; 248 |
| 20% | 3 | 3.2; 81 | 3.3; 225 | 3.2; 294 |
| | 125 | 3.1; 232 | 2.5; 240 | 2.2; 264 |
| | 700 | 3.2; 233 | 2.0; 247 | 2.0; 251 |
| 30% | 3 | 4.6; 231 | 4.5; 405 | 4.4; 295 |
| | 125 | 4.2; 235 | 3.3; 248 | 2.9; 272 |
| | 700 | 4.2; 239 | 2.6; 256 | not run |

**Copies won.** Among 900 nodes, most paths carry a few frames a second, and parity over one datagram is a late copy. On a busy path it saves 20 to 40% of the bytes. But it pads each shard to the longest, and its run adds to every repeat, which then passes 250 ms. The table's run also took minutes with parity and 5 s with copies, in a debug build. Parity would pay on a link that is both thin and lossy and has few senders. [Across the three planes](full-links.md) it lost too.

## What segments of 1,220 bytes cost

[Narrow paths](narrow-paths.md) has their cost in CPU. On a long link they cost time too, since TCP starts with ten segments of whatever size. This is a fresh BBR connection over a round trip of 90 ms, with the median of three runs until the last byte, in ms:

| Bytes | 8,000 | 13,000 | 20,000 | 40,000 | 64,000 | 200,000 | 2,000,000 |
|---|---|---|---|---|---|---|---|
| Segments of 1,460 | 47 | 51 | 145 | 190 | 271 | 426 | 738 |
| Of 1,220 | 48 | 140 | 159 | 236 | 294 | 451 | 766 |

So a transfer on a cold connection takes about a quarter of a round trip more, and a whole one more between 12 and 14.5 kB. Small writes do not take TCP. We keep the limit.

## What went wrong

- **Bulk was not paced in any early run.** With a links file, the governor looked only at the shaping, which in that test held nothing back. We had blamed the overlay, until a trace showed no change of pace at all.
- **Any queue stopped us from learning the loss** for 250 ms. On an uneven path it was never learnt, so 30% of loss passed for congestion, and the rate fell to its floor. Now only the reports that show a queue are left out, and a cut that cures nothing is undone.
- **Repeats multiplied.** On a link without a queue, at ten times its rate, they made that a hundred times within a second. On a full path a repeat now only takes the place of a datagram that arrived.
- **Four unanswered probes shut a path.** At 30% loss that happens one time in fourteen. It now takes 16.
- **A path that drops only long datagrams looks lossy,** and the tunnel would stall there. So it waits for the answer to a full probe.
- **Dropping spare copies at a queue is no controller.** Alone, it let them all return after 250 ms, and the link overflowed again. It stays as a reflex, and the overlay decides their share.
- **Beside a BBR flow, one run of two fell 14 s behind.** We did not catch it in a trace. Our guess is that its overflow passed the 8% at which small writes then gave way. That is now 25%.

## What is left

- The two misses above. Try starting bulk at a low rate on a path that has lately had a queue.
- The bad hour's phase `thin` ran once, on starved cores, and had a p99 of 12 s. The busy writer may have been behind the link, which the phase now avoids. It has not been measured since.
- Bulk on a lossy path is still TCP, and its rate there is unmeasured. The tunnel could take it, given flow control.
- A link that is thin and lossy at once was not run. Copies stop at a queue of 50 ms, and repeats must then do.
- The overlay still numbers and resends batches, which 0.5.0 needs. Between newer nodes that is done twice, and could go with format 6.
- Between 0.5.0 and a newer node there are no repeats or copies from the newer one, and bulk is not paced.
- A path that is new, or idle, learns its loss only from its first dozen datagrams.
- The stand-in fleet's streams are a model. They press on a bottleneck as BBR does, but never slow down for loss.
