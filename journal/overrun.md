# Nodes that a burst overruns

**In short.** On 900 machines, some nodes lost half of their CPU to their hosts in a burst of writes. They delayed healthy nodes, and hundreds of nodes then merged snapshots. Now a slow node is no longer asked to pass writes on to others. It replays what it missed, unless that would take over 20 s. Its own readers still see writes late, and no order of work can cure that.

## The problem

We read [that run's](bad-hour-at-900.md) traces again, for four seconds of 66,000 rows a second. Each row is a group of 15 machines.

| The host took | A push took, beyond the network, ms | The writer took, ms | The worst node's wait in its inbox, ms |
|---|---|---|---|
| 0% | 19 to 58 | 9 to 29 | 1 |
| 6% | 41 to 60 | 54 to 305 | 270 |
| 15% | 47 to 102 | 85 to 475 | 4,337 |
| 38% | 65 to 128 | 41 to 1,193 | 8,753 |

These are each node's medians. A push takes 8 ms in calm, so even the nodes on quiet hosts were served late. A fifth of all pushes in the run were of no use to the node that got them.

The limit is the writer, which is one thread. It took 8 to 10 µs for a row, which is 60% of a core in that burst. A node that loses 40% must fall behind.

We staged this in two ways. `meshrow-traffic run --scenario stolen` stops a fifth of the nodes for 60 ms in every 100. [`experiments/starved/run`](../experiments/starved/run) does the like to two real nodes of six.

## A slow node delayed its region

An entry with over 40 Mbit/s to send gives each batch to another node to copy. It took all of its region's nodes in turn. So one starved node delayed some batches for everybody, and with them the later writes of each origin in those batches.

Now it takes only nodes that answer about as promptly as the third best. It also drops from its next batch whatever a spare entry has sent meanwhile.

| 45 simulated nodes in 3 regions, on four seeds | Healthy nodes' p99 excess, ms | Pushes of no use, % |
|---|---|---|
| Before | 111, 77, 57, 76 | 25, 17, 14, 21 |
| Only prompt nodes copy | 108, 71, 34, 63 | 23, 11, 5, 15 |
| **And nothing is sent again** | 100, 76, 35, **77** | 10, 7, 5, 5 |

The second change saves up to 11% of the bytes, and no time. We think that the needless batches had kept the entry's tick short. The last two rows include the next section's change.

## Merge or replay

Six real nodes with 1.5M rows took 50,000 rows a second for 15 s, while two of them ran for a fifth of the time. Commit 1135f295 and these changes ran alternately, on three seeds and with one driver.

| | Before | After |
|---|---|---|
| Snapshots, of six starved nodes | 3 | 0 |
| Level again after the burst, by a merge, s | 2.8, 2.8, 5.7 | |
| By a replay, s | 4.8, 5.5, 7.5 | 4.5, 4.8, 4.7, 4.7, 3.8, 4.1 |
| A starved node received, MB | 69 to 88 | 60 to 87 |
| Healthy nodes' p99 lag, ms | 678, 281, 4,096 | **817, 1,524,** 1,017 |

The machine's load went from 54 to 166 meanwhile, and the busiest origin was saturated. So the last row shows neither a gain nor a loss. No quiet machine was free. In an earlier run, a donor took 1.1 s to make such a snapshot.

We had expected the replay to be quicker. **It is not,** once the CPU is back, since a merge applies each hot row only once. But a merge takes a donor's CPU, and leaves a hole in the node's log. A slow neighbour that then asked it for 2,000 transactions took the hole for a trimmed log, and merged at once too. Three simulated runs with restarts had 2, 9 and 1 snapshots, and now have 2, 3 and 2. We think that this spread the stampede, but its logs do not give each node's reason.

A node now counts as *overrun* if live writes have kept its writer busy for three seconds, and 4 MiB of them wait. That lasts until its replay ends.

- It merges only if the replay would end over 20 s after the burst. Copies must match within 30 s, and that promise comes first. So a node that stays starved can still take a snapshot.
- When a log lacks what it wants, it asks others for 3 s first.
- It does not keep the pace of 50,000 rows a second that a returning region's writes have. We did not time this alone.

## Letting small writes pass

A write must follow its origin's earlier ones, and the insert of any row that it updates. In the workload any node may edit a service that a busy node has just deployed. So a quiet origin soon waits for a busy one.

[A model](../experiments/starved/passing.py) of one node and 900 origins shows what each order can gain. Lags are p50, p90 and p99, in ms.

| The node applies | Order | Quiet origins | The 45 busy ones |
|---|---|---|---|
| 90% of the burst | Oldest first | 407, 776, 870 | 405, 773, 870 |
| | Quiet first | 0, 224, 1,070 | 769, 1,260, 1,365 |
| | Equal shares, as in the product | 2, 345, 1,308 | 732, 1,346, 1,772 |
| | An origin lends its share to one that it waits for | 16, 168, 939 | 708, 1,368, 1,954 |
| 60% | Oldest first | 3,126, 5,668, 6,250 | 3,108, 5,654, 6,249 |
| | Quiet first | 5, 4,913, 6,175 | 5,419, 6,364, 6,384 |
| | Equal shares | 21, 5,026, 6,391 | 5,314, 6,439, 6,835 |
| | Lent shares | 505, 4,929, 6,110 | 4,896, 6,391, 7,402 |

So passing helps the median write greatly, and **does nothing for the p99.** It harms a node that is only a little behind. Therefore only an overrun node does it. Each origin used to get 16 KiB of the writer's queue, and now they divide 128 KiB. In a test with 100 busy origins, a quiet one's write had 1.6 MB ahead of it, and now has under 0.26.

Even the old shares cost the p99. In the run on 900 machines, one node's small writes had a median lag of 0.7 s and a p95 of 4.2 s. We built [lending](../experiments/starved/lent-shares.patch) against that, and left it out, since in the model it only moves the lag to the busy origins.

## What else we checked

- **The engine's CPU** is mostly not the protocol. At 45,000 rows a second, a real engine took 20 to 29% of a core, and woke 2,500 to 3,300 times a second. About 31% of that was the protocol, 25% the kernel, and the rest the runtime, the transport and the modelled delays. A profile of 900 simulated nodes was flat. Its largest part, 16%, was looking origins up.
- **Lost datagrams did not multiply work.** In the old run's bursts, 1 to 8% of writes came by a pull before their push. The simulator's pulls stayed under 1,200 a second in all, with 45 nodes or with 120. It does not model a full socket.

## What to try next

1. Cut the writer's CPU for a row, or give it a second thread. Nothing else helps a starved node's p99.
2. Apply the oldest writes first while no single origin floods. For a node that applies 95% of a burst, the model's p99 is then 303 ms, against 945.
3. A fleet of 900 has no brake. Each origin stays within its allowance of about 2,000 rows a second, so together they can offer far more than any node applies.
4. Exits could gather writes while ticks are long. We compute that this saves 60% of the packets between regions, and 3 to 5% of a core, for up to 9 ms of lag.
5. The pace tells clients apart by a transaction's first statement. So a small write waits with a flood that begins in the same way.
