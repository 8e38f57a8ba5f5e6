# A delay that is not our queue

**In short.** Four places took every delay above the least one for a queue of ours, and slowed down. Jitter then held catch-up at 16 KB/s, and a longer route throttled writes for minutes. Now a delay counts as ours only while giving way ends it. [The manual](../docs/internals/transport.md#a-delay-that-is-no-queue) has the rules.

## The problem

An independent test, run by a model, carried real TCP and UDP over a TUN device. Our modelled links had a fixed delay, and so had shown neither fault.

| Link | 0.5.0 | 0.6.0 |
|---|---|---|
| Idle, 50 Mbit/s, with 0 to 60 ms more delay drawn anew each 50 ms | 10 MB in 6 s | A twentieth of that in 90 s |
| The route becomes 250 ms longer each way, under 6,000 rows a second | Lag within 5 s | 13 to 80 s, and growing |

## A longer route

The transport's window, the overlay's `Room` and its `Link` each kept a least round trip, for 60 s, 600 s and for ever. They now share one `Baseline`. An extra of 200 ms or more that stays level for two seconds, and loses nothing, is the new route. A real queue grows, drains or drops. The one level queue that drops nothing is kept by a sender that waits for its window, so such a sender does not judge. Loss undoes the verdict.

We first meant to take any level extra over 25 ms. But another program's flow can keep 60 ms level, and spare copies should give way to that. A short extra costs only those copies, so it is left to expire.

The test's case now has a median lag of 0.3 s and a longest of 1 s, in two runs. With 150 ms each way, its median is 0.2 s.

## Jitter

These figures are from the model in the tests of `governor.rs`: a link with a queue of 200 ms, and the share of it that bulk uses from 10 s to 40. *Siblings* are 2 to 20 governed flows with round trips of 20 to 270 ms, which start at different times. They are the hard case: to a flow that has been crowded out, its siblings' queue looks like jitter. If it excuses that, it fills the queue, and small writes wait there.

| Design | Jitter drawn each 20 to 60 ms | Each 200 to 500 ms | Siblings |
|---|---|---|---|
| 0.6.0 | Mostly under 3% | 0 to 60% | The queue passes 70 ms in 33 of 1,000 random mixes |
| [Wait out delays as long as those that have ended by themselves](../experiments/wandering-delay/patience.patch) | 30 to 79%, with a full queue | Mostly under 10% | Two flows filled it |
| At a twelfth of the rate, stop and listen. Excuse what is heard for 60 s, and lift the limit | 72 to 95% | 26 to 94% | Every mix filled it, some for good |
| Excuse it only if the delay jumps | 72 to 96% | 16 to 94% | Three mixes of eight filled it for good |
| Only while it keeps jumping, and regrow from the low rate | 60 to 96% | 1 to 92% | 205 of 1,000 |
| Regrow by half in each round | 74 to 95% | Not run | 490 |
| Only after four separate jumps of 15 ms within 80 | 34 to 95% | Not run | 77 |
| **Only after three jumps of 10 ms within 40, and then lift the limit** | 71 to 96%, on 40 seeds | 0 to 96%, and 40 at the median | 58 |
| Listen, but excuse no jitter | Not run | Not run | 58 |

The first design lost because a nearer sibling's cut also ends a delay "by itself". Lifting the limit was contagious while siblings could pass for jitter: each flow's overshoot was a jump for the next listener.

**The model hid one more cause.** On the real kernel the 10 MB still took 35 to 42 s, with no limit left. The first cut had come in TCP's slow start, at 50 KB/s. BBR took that pace for the path's rate, left its start for good, and then grew by a quarter in eight round trips. We first blamed our own slow regrowth, and making that quicker gained nothing. The governor now has TCP start its search again. That took 13 s, and 15 with half the jitter, in one run each on a busy machine.

## What it costs

- Among siblings, a queue over 70 ms is almost twice as likely as in 0.6.0. None of the 1,000 mixes kept it full.
- On a path with jitter, each bulk connection loses several seconds to the retreat and 3 s to listening, and then keeps a queue that is longer by the jitter. 0.5.0, which had no governor, is still twice as quick over 10 MB.

## What is left

- A delay that jumps less than three times in two seconds, or that swells smoothly, is not excused. Bulk can still be slow there.
- Each connection learns by itself, and the receiver keeps its own least delay for up to a minute.
- On a path with jitter, spare copies stay away.
