# What the work on limits gained, and lost

**In short.** After a boot of all, 450 nodes are fresh in 15 to 21 s, where 0.6.0 was not ready in 45. A cut shows within 10 s, and 128 writing clients gain 23%. **But a region of a small fleet returns from a cut in 13 to 16 s, where 0.6.0 took 3.** And a booting node's bytes still grow faster than the fleet.

## Method

Release builds ran in turn, without a warm-up, on a quiet machine with 32 cores. The tables list every run, in order. Except in the last section, the builds are 0.6.0 (3c833375) and d9d75bba, each under its own driver, with data in memory and the new seeds 73311 to 73313. So the figures are those of all changes together, and later commits are not timed.

The host was not always quiet. The processors waited for it 200, 225 and 20 s in all in 0.6.0's runs, and 171, 28 and 13 s in the others. A run used 3,000 to 5,100 s of CPU.

## Idle fleets of two sizes

A stand-in fleet with 15 nodes in a region wrote one row on each node, and idled for 6 s. Then one region was cut off for 15 s or more, while 20 nodes were asked each second who was dead. Last, all nodes were killed and started as after a boot, and watched for 45 s. No answers were checked. The six nodes of the next section ran beside the fleet of 150, which had ended by about the time of their heal.

| The median node, unless marked | 150: 0.6.0 | d9d75bba | 450: 0.6.0 | d9d75bba |
|---|---|---|---|---|
| The fleet forms, s | 14, 15, 15 | 15, 15, 14 | 56, 56, 47 | 30, 29, 30 |
| Calm: kB/s sent | 2, 2, 2 | 3, 3, 3 | 7, 7, 8 | 7, 7, 6 |
| The busiest node's | 39, 47, 44 | 42, 50, 40 | 60, 62, 84 | 89, 91, 69 |
| Percent of a core | 1.4, 2.0, 2.0 | 1.8, 2.1, 2.1 | 3.1, 3.5, 4.2 | 3.6, 3.7, 3.1 |
| Open files | 409, 400, 399 | 257, 265, 276 | 1,393, 1,388, 1,389 | 595, 584, 567 |
| Cut: all 20 see it, s | 13.2, 11.2, 12.2 | 8.2, 8.2, 8.2 | 15.5, 15.4, 15.3 | 9.3, 8.2, 8.2 |
| kB/s sent | 21, 20, 20 | 13, 11, 13 | 28, 28, 27 | 14, 15, 12 |
| The busiest node's | 181, 176, 172 | 146, 143, 166 | 591, 539, 559 | 187, 191, 191 |
| Boot: all ready, s | 3.8, 4.0, 3.9 | 4.0, 4.0, 4.1 | Over 45 | 20.4, 16.9, 13.9 |
| All fresh, s | 3.9, 5.3, 6.5 | 4.2, 5.3, 5.5 | Over 45 | 21.1, 17.6, 14.8 |
| Nodes ready at the end | All | All | 284, 286, 387 | All |
| MB sent | 1.3, 1.4, 1.4 | 0.4, 0.4, 0.4 | 27.8, 28.6, 28.8 | 3.2, 3.2, 2.8 |
| The busiest node's | 9.4, 9.2, 8.5 | 2.6, 2.9, 2.6 | 83.6, 108.3, 104.6 | 60.2, 48.9, 44.6 |

The targets of 30 s for a boot and 10 s for a cut are met. **That for bytes is missed:** a node among 450 sends about 7 to 8 times as much in a boot as one among 150, and the target is 3.6. It was over 20.

## A region returns

The change that this section measures is [undone](short-cuts.md).

Six nodes in three regions had 4M rows and took 6,000 row changes a second. Two were cut off for 35 s. The command is that of [Short cuts](short-cuts.md#where-the-time-went), with `--duration 47`. Every run passed its checks.

| | 0.6.0 | d9d75bba |
|---|---|---|
| **Until the last node has caught up, s** | 2.8, 3.0, 3.0 | **13.0, 16.0, 14.8** |
| Nodes that installed a snapshot | 6, 6, 6 | 0, 0, 0 |
| The untouched nodes' p99 lag after the heal, ms | 54, 57, 56 | 54, 54, 53 |
| Their p99 until the acknowledgement, ms | 3.4, 2.4, 6.4 | 2.4, 2.0, 1.7 |

**The return is five times slower, and misses the target of 4 s, which 0.6.0 met here.** The writes stopped 11 s after the heal, so it might take longer under a load that goes on. The nodes now replay the log where they merged a snapshot, which points to that change. We have not timed it alone, nor traced the delay. The simulator had predicted 2 s, for a larger fleet.

## Calm

This is `meshrow bench --nodes 60 --regions 30 --rows 40k --read-rate 100 --duration 14 --fault 9:kill:5% --digests`. Every run passed its checks. No difference stands out from the noise.

| | 0.6.0 | d9d75bba |
|---|---|---|
| Lag p99, ms | 135, 139, 136 | 140, 138, 135 |
| Excess p50, ms | 4.9, 5.6, 4.2 | 8.7, 4.6, 4.6 |
| Excess p99, ms | 14.9, 15.1, 13.3 | 25.0, 8.9, 13.3 |
| The same after the kill | 18.8, 16.0, 9.2 | 27.0, 9.4, 8.7 |
| CPU for a row, µs | 56.7, 59.6, 49.7 | 55.5, 56.7, 51.2 |
| Bytes received for a row | 93, 102, 101 | 94, 98, 97 |

## One-row writes

This times [short batches for a crowd](crowds-of-writers.md) alone: a7dca1af against 0e6d0a7a. The setup is that of [`writes.sh`](../crates/pg/bench/writes.sh), with 512 clients added. Each count ran for 6 s, and then for 2 s on PostgreSQL. After every run, the counters on all three nodes summed to the number of acknowledged writes.

| Thousands a second | Before | After | Change of the median |
|---|---|---|---|
| 1 client | 2.63, 2.53, 2.57, 2.59, 2.44 | 2.63, 2.51, 2.63, 2.35, 2.05 | −2% |
| 16 | 20.8, 21.5, 20.4, 20.4, 19.9 | 20.8, 21.1, 21.1, 20.2, 18.7 | +2% |
| 128 | 47.2, 47.9, 44.8, 47.3, 47.7 | 59.2, 66.7, 57.8, 58.2, 49.4 | **+23%** |
| 512 | 76.8, 66.4, 64.6, 79.0, 72.1 | 71.5, 70.8, 65.6, 69.0, 54.4 | −4% |
| PostgreSQL with 128, in those runs | 75.3, 67.5, 60.2, 69.1, 68.3 | 67.7, 74.1, 65.4, 69.5, 54.9 | −1% |
| Waits for the host, s | 0.5, 1.0, 3.2, 0.6, 0.6 | 0.5, 0.2, 1.0, 1.8, 15.3 | |

Only the gain with 128 clients is outside the range of the runs before. A whole run took 7% more CPU, for 6% more writes.
