# Returning from a cut of half a minute

**In short.** A region that was away for 35 s lacked 15 MB of log, which its writer applies in under 2 s. It merged a snapshot instead, and that took 7 s on a few real nodes and 13 s among 900. We had it pull the log as one stream. When a third of a simulated fleet returns, nobody merged, and the p99 excess within a side fell from 1.7 s to 27 ms in one setup, but was 337 ms in another. **But six real nodes on a quiet machine [took 13 to 16 s](gains-at-the-limits.md#a-region-returns), where 0.6.0 took 3.** Among [900](nine-hundred-again.md#what-stands-in-the-way) it gained no time, and starved nodes took far longer. **So it is undone,** and kept as [a patch](../experiments/refill/one-stream.patch). The rest of this entry describes that patch. Why real nodes were so much slower than simulated ones is not traced.

## Where the time went

Six real nodes of 0.6.0 in three regions had 4M rows in memory, modelled links and 6,000 row changes a second. One region was cut off for 35 s. This is one run on 32 cores with a load of about 70, and the times come from the logs of its two nodes. Another run took 10.7 s in all.

```sh
meshrow bench --nodes 6 --regions 3 --rows 4M --load-sorted --digests --no-strict --read-rate 0 \
  --write-on n0,n1,n2,n3,n4 --duration 52 --warmup 1 --fault 1:partition:n2,n5 --fault 36:heal
```

| Step | Seconds, on each node | What it grows with, by reading |
|---|---|---|
| Dial again, get a first answer, and choose a snapshot | 1.0; 1.0 | Distance. A redial backs off by 0.5 s at most |
| Find a donor | 0.4; 0.3 | Distance |
| Fetch 10 MB, of which the donor's work was 0.6 s | 1.0; 1.1 | The backlog |
| The chain inside the region | 0.1 of that | The region |
| The rest of the merge | 1.4; 2.7 | The backlog, and the file's indexes |
| Apply the 4,000 transactions that came meanwhile, and write pages ahead | 2.0; 2.0 | The pages touched, and the time so far |
| Show it | 0.1; 0.1 | |
| All | **5.9; 7.2** | |

So over half was the receiver's own work on a private copy of its file. The limit is 1.5 s: 15 MB at 300 Mbit/s, and 210,000 rows at 5 µs.

The traffic simulator has a new scenario for this, `--scenario outage`. At 900 nodes the old code's region took 4.1 s at the median and 7.0 s for the last, on one seed. Five of its fifteen nodes merged, and the rest replayed. The simulator takes a merge's speed as given, and its nodes do not compete for cores. So it does not explain the real 13 s. We take the rest to be eight nodes on eight cores that all merged at once, and did not measure that.

Its traces showed why a replay was no better:

- **Each push showed one origin's gap, and each gap was pulled by itself,** mostly from neighbours that lacked it too. The pieces came in no order, and waited for each other.
- **Nobody knew the total.** So a node held the backlog for 1.2 s to size it up, and each level of a tree did so again.
- **The pace** of 50,000 rows a second makes that backlog take over 5 s. The forecast therefore gave a replay of over 4 MiB no time at all, and by its formula a snapshot would take 2.5 s.
- **A far peer costs a dozen round trips,** to dial two connections and to grow one. At 230 ms, the first 256 KiB took over 2 s.

## A refill

A node that sees long gaps of many silent origins asks one peer for all of them. The first answer says how much is left, so the forecast can weigh a replay at the writer's speed.

These are simulated, at 6,000 row changes a second and 8 µs a row, on one seed. We tuned on these cases. Each row includes those above it. Times are those of the median node and the last, in seconds.

| | One of 12 regions returns: 60 nodes | Snapshots merged | 6 of 18 return: 90 nodes | The others | p99 excess within a side, ms | Snapshots merged |
|---|---|---|---|---|---|---|
| Before | 3.7; 4.7 | 33 | 3.1; 6.7 | 3.5; 9.1 | 1,687 | 83 |
| One stream, from any author | **8.0; 8.0** | 5 | Not run | | | |
| From the author whose push came soonest | 2.0; 2.1 | 0 | 1.8; 4.6 | 1.9; 4.7 | 1,204 | 0 |
| From its exit first, and all hold the rows for 2 s | **4.1; 4.1** | 0 | 3.4; 4.3 | 2.7; 3.2 | 28 | 0 |
| A small side does not hold them, and all go by one origin's pushes | 2.0; 2.2 | 0 | 3.4; 3.8 | 2.8; **6.5** | **1,176** | 0 |
| Late news of a failed dial ends no refill | Not run | | 3.4; 3.7 | 2.8; 4.6 | 27 | 0 |
| The same on a second seed | Not run | | 3.9; 6.0 | 2.6; 4.4 | 26 | 0 |

```sh
meshrow-traffic run --scenario outage --nodes 90 --regions 18 --away-regions 6 --away-secs 30 --row-micros 8 --seconds 9
```

**A setup that we had not tuned on did worse.** With 48 nodes, four of 12 regions away for 100 s, and 1,500 row changes a second, the sides took 2.9 and 2.8 s at the median. The last node took 5.9 s, and the p99 excess was 337 ms. That is not traced. The old code had 3.9 and 3.5 s, 4.7 s and 1,318 ms there, and 47 nodes merged. With one region away, that region went from 4.4 s to 1.5, and the merges from 26 to none. The p99 excess stayed at 11 ms.

The six real nodes ran once with a test build, on a machine whose load was over 200. They merged no snapshot and passed the benchmark's checks. They were too starved to keep up with the load, so that run has no times.

## What failed, and wrong guesses

- **That the back-off of redials mattered.** It was under a second of the seven.
- **A pace that starts slowly from each node's first answer** kept nobody in step. Far regions began up to 2 s late, and one row of the backlog is enough to build on. Pushes reach all nodes within 150 ms, so the pace now counts from those.
- **A node that is fed inside its region needs no pace,** we thought. Two entries fed each other, and their whole region showed the backlog 1.4 s early.
- **Going abroad if most pushes came from there.** Just after a heal, no node of one region saw that, and it waited 1.3 s.
- **Taking the region from the live peers.** A second after the heal, twelve of fifteen nodes went abroad, apparently since rumours called their neighbours dead.
- **A refill for what one small region wrote.** Its few nodes have two places each, and most regions were turned away. Ordinary pulls still bring that.

## What it costs

A side of some size sees the other's writes no sooner than 2 s after the heal. A region imports the backlog once for each node that goes abroad, which was two to five. A snapshot crossed once. While they wait, the others ask a neighbour twenty times a second.

## What stands in the way

- **One region's backlog still spreads out of step.** With one region of 12 away, the others' p99 excess was 839 ms, against 1,071 before. With one of 60 it was 6 ms before, and we have not run that again. Its authors could push it through the relays, whose connections are open and grown.
- **The last nodes are in regions far from the other side,** where a new connection's slow start takes 2 s.
- **A cut of over two minutes** is merged as before.
