# A fleet of 3,000 nodes

**In short.** We wanted to know whether the design holds at 3,000 nodes. In the simulator it does, once two costs that grew with the fleet were cut. A write arrives about 10 ms later than the network allows at p99, and a node receives no more bytes for a row than in a fleet of 100.

## The problem

The next fleet has 3,000 nodes in 150 regions and changes 20,000 rows a second. The traffic simulator
knew 60 regions, and had not finished four simulated seconds of 3,000 nodes in 20 minutes. Nobody had
checked either that 900 nodes' links can carry 100,000 rows a second.

**Every figure here is simulated.** The engines are real, and the links and writers are models.

## What grew with the fleet

| Cost | Change | Gain by itself |
|---|---|---|
| Each transaction looked its origin up in a B-tree about a dozen times on each node, and each packet did so for its sender | Hash lookups. Origins and members still iterate and encode in order (`SortedMap`) | The simulator's CPU at 300 nodes fell from 58 to 44 s, with the same figures. That is one pair of runs on a busy machine, and includes a change of allocator |
| A summary took 11 bytes for each origin, twice in 0.7 s | Neighbours send the low two bytes of each version and a digest, and the receiver restores the rest | At 900 nodes the median node receives 53.7 bytes for a row, against 57.0. At 300 it is 54.9 against 56.0 |

A summary that cannot be restored costs one more round trip. That happens while two neighbours know of
different origins, which is for a moment after a start, and after a partition.

Two other forms lost without being built. Differences between sorted ids save under two bytes of the
eleven. One byte for a version would fail whenever an origin is 128 transactions ahead at the neighbour,
which is usual in a burst.

An exit's packets were left alone. It sends 149 for each write of its region, and the busiest relay
still spends under 15 µs for a row.

## From 100 to 3,000 nodes

```sh
meshrow-traffic run --nodes N --regions R --row-micros 6 --seconds 3 --seed 2
```

Each size ran once, at 6,000 rows a second. Times are in ms.

| Nodes | Regions | Excess, p50 | Excess, p99 | Bytes for a row, median node | Busiest relay's µs for a row | Busiest sender, Mbit/s |
|---|---|---|---|---|---|---|
| 100 | 7 | 3.4 | 5.1 | 59.1 | 13.6 | 35 |
| 300 | 20 | 3.5 | 5.1 | 54.9 | 13.2 | 36 |
| 900 | 60 | 3.6 | 5.9 | 53.7 | 12.7 | 35 |
| 2,000 | 100 | 3.9 | 7.5 | 56.5 | 14.6 | 39 |
| 3,000 | 150 | 4.1 | 22.8 | 52.3 | 13.4 | 41 |

The last run seems to have drawn a bulk edit: its longest lag was 417 ms.

![Lag](fleet-size/lag-by-size.svg)
![Bytes](fleet-size/bytes-by-size.svg)
![CPU](fleet-size/cpu-by-size.svg)

At the next fleet's 20,000 rows a second (`--rate 20000 --seconds 4`, seed 1), 3,000 nodes have an excess of 4.7 and 18.6 ms,
against targets of 10 and 25. That run has one bulk edit. The median node receives 50 bytes for a row, and the busiest sends 49 Mbit/s.

The run takes 1,600 CPU-seconds and 18 GB. On three threads of a busy machine that was 26 minutes. Its 150 regions run in
parallel, so 32 quiet cores take 80 to 90 s. These ran there at commit 93108e88, with seeds 2992, 8545 and 7334:

| Flags | Excess, p50 | p99 | Target for p99 |
|---|---|---|---|
| `--nodes 3000 --regions 150 --rate 20000 --row-micros 6 --seconds 4` | 4.7 | 9.9, 10.1, 10.1 | 25 |
| `--nodes 900 --loss 1 --row-micros 10 --seconds 6` | 3.8 | 9.4, 9.4, **24** | 20 |
| `--nodes 900 --scenario kill --row-micros 10 --seconds 8` | 3.7 | 6.4, 6.4, 6.5 | 30 |

The 24 has a p99.9 of 56, so it probably drew a bulk edit. One takes each writer 50 ms, which is nearly 1% of so short a run.

## The links in a burst

```sh
meshrow-traffic run --scenario burst --nodes 900 --rate 10000 --row-micros 5 --seconds 5
```

In 100,000 rows a second, 900 nodes have a p99 lag of 142 ms and an excess of 10. Over two calm seconds and
three of the burst, the busiest node sent 56 Mbit/s. So the regions do share the copying, and no relay comes
near its link. Compressing batches was not tried: the links are not the limit, and the nodes' CPU is.

These have 90 nodes in six regions, and a fault a second into such a burst (`--peak 100000`):

| Fault | A row takes the writer, µs | p99 lag, ms |
|---|---|---|
| 5% are killed | 6 | 158 |
| 5% freeze | 6 | 166 |
| 1% loss | 6 | 163 |
| A node restarts every 100 ms | 5 | 133, but 900 to 1,000 in the last half second, untraced. The 516 pairs that seemed lost were probably of commits that a kill cut short, which the simulator no longer counts |
| Two regions cannot reach each other | 5 | **2,313** |
| 5% can send but not hear | 5 | **2,678** |

At 6 µs the median excess is 27 to 31 ms, and at 5 µs it is 7. The tick is three times a commit, and a
commit grows with the tick, so the tick seems to run to its 20 ms once rows take over half of the writer.

## What is left

**A hole in the stream closes slowly in a burst.** In both bold rows the lag was still over 2 s when the run
ended. A trace of one node between the cut regions showed why it gets there:

1. The exit takes over a second to find a detour, and sends only the last 128 KiB again.
2. Every node of the region then pulls the same hole from abroad. The first 256 KiB took 860 ms on a new bulk
   connection, and meanwhile those origins could be in no other pull.
3. Transactions that depend on the hole fill the inbox's 12 MB, so further pushes are dropped and must be pulled too.

A fleet that starts cold into 100,000 rows a second behaves alike: 150 nodes began 2.1 s behind, and gained 0.4 s a second.

## Wrong guesses

- That the simulator was slow because of some work in proportion to the fleet. Its profile is flat, and
  mostly cache misses: each node has three fleet states, and touches each once for a transaction.
- That the first run's p99 excess of 71 ms at 3,000 nodes came from the exits. All of it lay in the half second
  of one bulk edit, whose 5,000 rows took each writer 75 ms at the default of 15 µs a row.
