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
