# Overload, fair by cost

**In short.** One client's flood delayed everyone's small writes by seconds. Now each kind of write gets a fair share of the writer's time, and peers' writes go before heavy clients'. A node also slows its heavy clients when its peers fall 50 ms behind. Small writes' p99 lag in a burst fell from about 2 s to 0.2.

## The problem

An origin's order is kept, so a small write waits on each peer behind all that its node wrote before. The [first throttle](overload.md) began at a backlog of 2 MiB, which is one to ten seconds of work,
and the node's own queue was in order of arrival. In the bad hour's burst, small writes waited 1.1 s for their acknowledgement, and had a p99 lag of 2.1 s.

The budget is 250 ms. The network takes up to 133, and a busy origin's batch about 30. That leaves about 80 for the queue on a peer.

## The design

1. **Kinds of write share the writer by CPU time** (`core/src/writer/clients.rs`). Each has an allowance of a thirty-second, and the rest goes to the kind that has had least.
2. **Peers' writes go before heavy clients.** Every node applies every write, and an own row costs more than a peer's. So among like nodes no origin can take more than the others can apply, and this needs no message.
3. **Heavy clients are paced by delay** (`pace.rs`), for peers that are slower or behind thin links. The origin asks seven members what they hold, and takes the age of the next write, less the round trip.
   Past 50 ms it sets its clients' share of the writer to the rate at which those members apply. The question is the old one, with a version that nobody holds, so earlier releases answer it.
4. **The engine gives the writer 50 ms of peers' work,** by its measured rate. With a fixed 20 KiB the writer ran out in each batch, and rule 2 had nothing to act on.

This replaces the trials, the grace after a long write, and the node's throttle.

| Option | Verdict |
|---|---|
| A fixed share for heavy clients beside replication | By reasoning: with 900 origins it would have to be 0.2% |
| Stop while peers are late, and go on when they are not | By reasoning: the news takes a round trip, in which an origin at twice their rate queues as much again |
| Count a kind as heavy by its recent share | A client in a loop would wait 600 ms at the start of each overload, while its share decayed. Only what is drawn on the allowance counts |

## The pace

A model of one flood, and peers 2 to 10 times slower, gave these longest queues in ms. The peers worked over 97% of the time in all.

| Rule | 2×, 1 ms away | 2×, 250 ms | 4×, 100 ms | 4×, 250 ms |
|---|---|---|---|---|
| Back off to 95%; grow by 25% a second, and faster with time | 66 | 290 | 111 | 274 |
| Grow only in proportion to the slack | 63 | 232 | 91 | 190 |
| And no fixed step back | 53 | 138 | 59 | 188 |
| **And a third of the acceleration** | 52 | 67 | 59 | 138 |

We had expected the step back to keep the queue short. It emptied it, and the growth that followed overshot.

## Figures

`meshrow bench bad-hour` on four nodes with two cores and 1M rows each, once for each row, on a very busy machine. Only the large differences count.

| In the burst | Small writes' p99 lag, ms | Their longest acknowledgement, ms |
|---|---|---|
| Before | 2,096 | 1,138 |
| Rules 1 to 3, with the first rule of the pace | 1,703 | 119 |
| All four | 219 | 141 |

These runs alternated with the third release on a separate machine, on three new seeds: `meshrow bench bad-hour --nodes 6 --regions 3 --node-cores 2 --rows 600k --large-rows 150k --phase-secs 5 --peak-rate 100k`, in memory.
They also have the direct applier, [statements by key](by-key.md), and large writes shown from a fork.

| Phase | Small writes' p99 lag, ms: before | After | Longest acknowledgement, ms: before | After |
|---|---|---|---|---|
| Burst | 3,598, 2,453, 1,939 | 199, **274**, 184 | 593 | 158 |
| Burst, and a node dies | 1,814, 2,061, 2,395 | 168, 182, 210 | 518 | 196 |
| Retry loop | 156, 164, 150 | 138, 136, 135 | 58 | 30 |
| Backfill | 591, 628, 433 | 118, 122, 118 | 1,549 | 33 |
| Mass delete | 689, 726, 942 | 121, 122, 122 | 2,006 | 42 |

The burst's own writes took 11.2, 10.1 and 12.3 s in place of 17.8, 14.0 and 11.8.

## More than the fleet can take

Three nodes with 4M rows were offered 150,000 rows a second for 3 s, and took about 60,000. Small writes' p99 lag was 199, **266** and 190 ms in [three runs](previews.md#results), against 537, 218 and 220 at 93108e8.
In one run of `overload.sh`, four nodes on two cores took a flood of 110,000 rows a second. Nothing was refused, and their own p99 lag went from 143 to **308** ms.

The flood test then failed on a crowded machine. With its three nodes on two cores beside fourteen busy loops, the origin made about 80 edits in 5 s, and its peers applied about 5.
Eighty is what the allowances of its two kinds come to, and no pace took from those. Now a kind gets at most half of the paced share, for what each write costs beyond a millisecond.
On free cores the origin then made 41 and 43 edits, against about 62, where its peers take 50 to 60. **The starved case still fails,** with 35 to 126 made and about 10 applied. We suspect that peers which
answer so late count as frozen, and that the pace then lapses. [That proved right](short-of-cores.md).

## What is left

- In a load of 40M rows on two starved nodes, both turned to snapshots. On an idle machine none of three did.
- One burst missed the 250 ms. We have not traced it. The pace acts only a round trip after a flood begins, and only on what most members report.
- A quiet client that sends the flood's own statement, with the same token, waits with it.
- The simulators run the schedule and the questions, but only the model above heeds the answers.
