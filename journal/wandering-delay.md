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
| [Only after three jumps of 10 ms within 40, and then lift the limit](../experiments/wandering-delay/listening.rs) | 71 to 96%, on 40 seeds | 0 to 96%, and 40 at the median | 58 |
| Listen, but excuse no jitter | Not run | Not run | 58 |

The first design lost because a nearer sibling's cut also ends a delay "by itself". Lifting the limit was contagious while siblings could pass for jitter: each flow's overshoot was a jump for the next listener.

**The model hid one more cause.** On the real kernel the 10 MB still took 35 to 42 s, with no limit left. The first cut had come in TCP's slow start, at 50 KB/s. BBR took that pace for the path's rate, left its start for good, and then grew by a quarter in eight round trips. We first blamed our own slow regrowth, and making that quicker gained nothing. The governor now has TCP start its search again. That took 13 s, and 15 with half the jitter, in one run each on a busy machine.

## Judging by the shape of the delay

That last design had to starve first, and then listen for 3 s. So each connection lost six to eleven seconds. The design that stands needs no silence. A queue drains at the link's rate less what still enters, so paced senders cannot make it fall as fast as time passes. Jitter does that several times a second. Three steep rises, each followed by such a fall, show jitter, and the falls' depth shows how much. The path's session keeps that estimate, and no longer each connection.

The model now keeps packets in order, and draws its mixes anew. These are the tenth percentile and the median of the link's share, over 480 runs.

| Design | Jitter drawn each 60 ms: first 5 s; later | Each 500 ms: first 5 s; later | Of 1,000 mixes of siblings, the queue passes 70 ms; is full |
|---|---|---|---|
| Listen | 15, 23; 81, 90 | 12, 31; 0, 18 | 166; 41 |
| Excuse the deepest fall of 5 s | 52, 77; 54, 89 | 14, 36; 25, 49 | 116; 0 |
| One and a half times that | 63, 83; 88, 92 | 14, 36; 28, 55 | 116; 0 |
| The same, with gentler falls counted | 72, 86; 88, 92 | 14, 37; 44, 67 | 159; 22 |
| **One and a half times the deepest of 10 s, and take back the cuts whenever that grows** | 65, 85; 88, 93 | 14, 36; 55, 86 | 116; 0 |

The real kernel again showed what the model could not. We first timed each step by when its report came back. But a rise delays its own report, so it never looked steep, and the verdict took four seconds. Steps are now timed by when their datagrams left.

A node then caught up on about 36 MB over that test's link, where plain TCP got 35 to 39 Mbit/s. The two programs ran in turn, on a busy machine.

| | Seconds from the heal | Share of TCP's rate over those seconds |
|---|---|---|
| Listen | 20.8, 16.3, 17.5 | 50, 47, 47% |
| **Shape** | 12.0, 10.7, 11.9 | 66, 71, 58% |
| Shape, on the same link without jitter, once | 9.3 | 69% |

## What it costs

- On a path with jitter, bulk keeps a longer queue. In the model its peak averages 145 ms, against 100 when it listened.
- Among siblings, a queue over 70 ms is still likelier than in 0.6.0.

## What is left

- A transfer needs about four seconds to reach its rate there, so one of 10 MB took 8.5 to 10.9 s in four runs. That is a quarter of TCP's rate, and 0.5.0 took 6 s. The verdict takes up to a second, and then TCP starts its search again.
- A delay that swells smoothly is not excused. Bulk can still be slow there.
- The receiver keeps its own least delay for up to a minute.
- On a path with jitter, spare copies stay away.
