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

## All the fixes since the second release

f7a35ee and dde01ee ran in turn, three times each and with no warm-up, on an otherwise idle virtual machine with 32 cores. The commands are the three
above. Each figure is a median with its range, and every run passed its checks.

| | f7a35ee | dde01ee | Worse in all three pairs |
|---|---|---|---|
| CPU for a row change, µs | 97 (92 to 100) | 106 (98 to 106) | No |
| Acknowledgement at p50, ms | 1.39 (1.38 to 1.52) | 1.58 (1.57 to 1.59) | By 3 to 14% |
| Acknowledgement at p99, ms | 4.1 (3.8 to 4.2) | 4.3 (4.2 to 4.9) | By up to 20% |
| Slowest acknowledgement, ms | 11 (9 to 65) | 9 (9 to 75) | No |
| Read at p50, ms | 0.40 (0.39 to 0.41) | 0.43 (0.41 to 0.44) | By 5 to 8% |
| Lag at p99, ms | 119 (118 to 119) | 119 (119 to 122) | No |
| Prepared point reads a second | 90,800 (86,100 to 91,900) | 83,300 (82,900 to 90,700) | By 1 to 8% |
| Prepared one-row writes a second | 30,700 (29,800 to 30,700) | 26,300 (24,600 to 29,000) | By 6 to 20% |
| Simple one-row writes a second | 30,200 (29,600 to 33,500) | 26,000 (25,600 to 28,000) | By 13 to 17% |
| Excess lag of 60 nodes at p50, ms | 4.4 (4.4 to 4.6) | 4.9 (4.4 to 5.4) | No |
| Excess lag of 60 nodes at p99, ms | 10.1 (9.5 to 11.1) | 12.5 (10.1 to 23.4) | No |
| CPU for a row change with 60 nodes, µs | 52 (51 to 54) | 56 (54 to 60) | By 6 to 11% |

The acknowledgements of 65 and 75 ms came in the only two six-node runs that drew a bulk edit. A strict write took 100 or 152 ms at p50, and both
figures occurred on both commits. The host withheld 9% of the machine's time in the run with an excess of 5.4 ms, and 1 to 3% in the other five.

f7a35ee and 64d93f8 then ran in the same way, for two paths that had not been timed. The first four rows are from `cost.sh`, with its point read replaced by
`BEGIN`, five such reads and `COMMIT`. The rest are from `experiments/positions/subscriptions`, with 1M rows in place of 4M and `--seed 7`: one node of three
serves 1,000 subscriptions by key and seven over whole tables. Every run passed its checks, and every stream ended equal to a fresh query.

| | f7a35ee | 64d93f8 | Worse in all three pairs |
|---|---|---|---|
| Transactions of five prepared reads a second | 14,000 (13,500 to 14,500) | 12,900 (12,700 to 13,700) | By 2 to 10% |
| CPU for one of them, µs | 533 (525 to 538) | 565 (561 to 567) | By 5 to 8% |
| Prepared one-row writes a second | 32,000 (30,900 to 33,300) | 26,100 (24,700 to 26,900) | By 13 to 26% |
| CPU for one of them, µs | 70 (70 to 73) | 85 (83 to 88) | By 14 to 26% |
| Commit to event by key at p50, ms | 0.30 (0.24 to 0.31) | 0.28 (0.19 to 0.28) | No |
| Commit to event by key at p99, ms | 1.4 (1.3 to 1.5) | 1.6 (1.4 to 1.8) | No |
| The same over a whole table, ms | 2.3 (2.2 to 2.4) | 2.5 (2.5 to 2.7) | By 0.1 to 0.4 ms |
| The same over a join, ms | 1.4 (1.3 to 1.7) | 1.9 (1.8 to 2.0) | By 0.2 to 0.7 ms |
| The same over an anti-join, ms | 2.4 (2.2 to 2.4) | 3.1 (2.6 to 3.6) | By 0.1 to 1.4 ms |
| The same over a join that bulk edits change, ms | 11 (2 to 11) | 39 (2 to 44) | No |
| Cores that the node with the subscriptions used | 1.53 (1.53 to 1.61) | 1.72 (1.63 to 1.80) | By 7 to 12% |
| CPU for a row change, µs | 101 (88 to 104) | 115 (105 to 117) | By 12 to 18% |
| Acknowledgement at p50, ms | 0.87 (0.87 to 0.88) | 1.00 (0.99 to 1.05) | By 13 to 21% |

The join that bulk edits change took 2 ms on both commits in a run with one bulk edit. In runs with two it took 11 ms before, and 39 and 44 ms after.

The clearest cost is in one-row writes through the PostgreSQL port: they were slower in all six pairs and in every query mode, and the ranges do not overlap.
In all six pairs the virtual machine also waited longer for its host during the newer commit's run, which may account for part of each difference.

To place that cost, `cost.sh` also ran on dc4e804, which lies between the two, in turn with 64d93f8. Prepared writes were 27,300 a second (26,700 to 28,300)
against 27,900 (27,800 to 31,200), and simple writes 27,400 (27,300 to 28,600) against 29,400 (28,200 to 29,500). Prepared reads were 90,500 (89,000 to 90,900)
against 89,700 (84,600 to 90,700). Prepared and simple reads were slower in all three pairs, by up to 5%. So the writes had already slowed by dc4e804, and 64d93f8's
own rate differs by 7% from one comparison to the next. The change that slowed them was not traced.
