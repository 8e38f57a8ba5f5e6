# What the fixes cost in speed

The second release (f7a35ee) and ca54c48 ran in turn, three times each, on an otherwise idle virtual machine with 32 cores. Each figure is the
median of the three, with their range. The first four rows are from `meshrow bench --nodes 6 --regions 3 --rows 200k --duration 15`. The
rest are from `crates/pg/bench/cost.sh`, whose one node keeps its files in memory.

| | Before | After |
|---|---|---|
| CPU for a row change, µs | 88 (88 to 104) | 93 (89 to 117) |
| Acknowledgement at p50, ms | 1.35 (1.32 to 1.71) | 1.40 (1.39 to 1.80) |
| Read at p50, ms | 0.37 (0.35 to 0.43) | 0.37 (0.37 to 0.47) |
| Lag at p99, ms | 118 (118 to 119) | 118 (118 to 120) |
| Prepared point reads a second | 86,000 (80,000 to 95,000) | 91,000 (81,000 to 91,000) |
| Prepared one-row writes a second | 31,000 (25,000 to 32,000) | 31,000 (25,000 to 32,000) |
| Simple one-row writes a second | 31,000 (24,000 to 34,000) | 31,000 (26,000 to 34,000) |

Every median lies within the earlier range. The CPU for a row change was higher in all three pairs, by 1 to 13%.

Three changed paths were not timed: statements on typed columns, which are now parsed; subscriptions; and the second sync of a fleet of one on a real disk.
Each bug's own account gives what its fix costs in availability.

## The later fixes

f7a35ee and 4700991 ran in the same way, on an otherwise idle virtual machine with 32 cores. The last two rows are from
`NODES=60 REGIONS=30 experiments/broadcast/processes target/release/meshrow 40k "--duration 6 --warmup 2"`. Every run passed its checks.

| | f7a35ee | 4700991 |
|---|---|---|
| CPU for a row change, µs | 97 (94 to 98) | 103 (95 to 107) |
| Acknowledgement at p50, ms | 1.41 (1.31 to 1.50) | 1.50 (1.37 to 1.62) |
| Read at p50, ms | 0.39 (0.38 to 0.43) | 0.42 (0.39 to 0.42) |
| Lag at p99, ms | 118 (118 to 119) | 119 (118 to 119) |
| Prepared point reads a second | 84,000 (82,000 to 92,000) | 90,000 (88,000 to 90,000) |
| Prepared one-row writes a second | 30,400 (29,300 to 32,800) | 28,900 (28,900 to 30,200) |
| Simple one-row writes a second | 29,300 (28,100 to 34,400) | 29,600 (27,300 to 30,000) |
| Excess lag of 60 nodes at p50, ms | 4.6 (4.6 to 4.8) | 4.7 (4.6 to 4.8) |
| Excess lag of 60 nodes at p99, ms | 10.2 (9.7 to 10.3) | 11.8 (10.4 to 13.5) |

Three figures were worse in all three pairs: the CPU for a row change by 1 to 10%, prepared writes by 1 to 8%, and the excess lag at p99 by 0.7 to 3.2 ms.
Their medians lie outside the earlier range. The acknowledgement was also slower in each pair, by 0.01 to 0.21 ms, and its median is at the edge of that range.
A strict write took 100 ms at p50 in five runs, and 152 ms in one run of 4700991. The cause of that was not sought.

## Time to converge after the fixes

438fa81 ran the script that first showed each of these bugs three times, on an otherwise idle virtual machine with 32 cores. The promise is 30 s, and
all 18 runs kept it. The old code was not run beside them: each bug's account has its earlier figures.

| Case | Nodes | Until the last node had it, s | Sent by the busiest node, MB |
|---|---|---|---|
| A region returns with a backlog of 27 MB | 60 | 9.6, 9.2, 8.2 | 137, 150, 109 |
| One transaction of 24 MB | 60 | 9.0, 7.7, 7.8 | 100, 100, 100 (the origin; no other was measured) |
| 36 regions merge, after each wrote 20 MB | 36 | 19.3, 16.7, 20.1 | 346, 311, 345 |
| 28 MB in transactions of 200 KB | 60 | 12.7, 9.6, 9.6 | 80, 75, 68 |
| 4 MB over links of 40 Mbit/s | 60 | 11.7, 11.6, 12.1 | 55, 55, 59 |
| A node catches up on 3 MB over links of 2 Mbit/s | 3 | 8.8, 8.8, 20.5 | 1.4, 1.4, 1.8 |

In the merge a node still installs 4 to 12 snapshots. The cause of the slow link's one run of 20.5 s was not sought.

The six-node benchmark ran again in the same way on 1d981cc, which also keeps the ledger's tail in `data.db`. The CPU for a row change was 103 µs (98 to 106), against 94 (91 to 96) on f7a35ee.
An acknowledgement took 1.52 ms at p50 against 1.42, and a read 0.41 ms against 0.37. The lag at p99 was 119 ms on both.

## The fixes to starts, schema changes and the PostgreSQL port

033c57f and a6cf468 ran in turn in the same way, three times each. These are the medians. The host withheld about 11% of the machine's time during the runs with 60 nodes.

| | 033c57f | a6cf468 |
|---|---|---|
| CPU for a row change, µs | 107 | 103 |
| Acknowledgement at p50, ms | 1.61 | 1.61 |
| Prepared point reads a second | 87,000 | 86,000 |
| Excess lag of 60 nodes at p50, ms | 5.6 | 5.4 |
| Excess lag of 60 nodes at p99, ms | 17.5 | 16.2 |
| CPU for a row change with 60 nodes, µs | 53 | 58 |

In two of a6cf468's three runs the slowest acknowledgements took 26 to 32 ms, against 7. The cause of that was not traced.
