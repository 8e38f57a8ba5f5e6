# What the fixes after 0.6.0 cost

**In short.** From 600 clients, claims still run at three times etcd's rate. Compare-and-sets are about 7% slower, and one-row writes from 128 clients 15%. Small writes do better in a burst. **In one run of three they were up to 0.9 s late beside large work,** where 0.6.0 stayed within 0.15 s. [That run's seed](#the-slow-runs-seed-again) did not repeat it on a quiet host. None of these changes is traced.

## Method

0.6.0 (3c833375) and commit 1f96b434 ran in turn, three times each and without a warm-up, on 32 AMD EPYC cores that ran nothing else. Both were release builds, each under its own driver. Fixes after that commit are timed only in the last section. Each run took three steps:

1. The benchmark `claims`, with `--skip lag,crashes` and Debian's etcd 3.4: three nodes on a disk, with no delay between them.
2. `one_row` of [`experiments/release/run`](../experiments/release/run), which writes for only a second at each count of clients.
3. Its `bad_hour`, with `ROWS=2M`, `PHASES=calm,burst,backfill,delete,index` and the seeds 58140 to 58142. That is half the rows of [the release's runs](figures-of-0.6.0.md), and leaves out the retry loop and the relay's death. Each commit kept one fleet for its three runs.

Every bad hour passed its checks, digests included. No claim failed, and each had to change exactly one row. `one_row` checks no results. The machine waited for its host 0.6, 0.9 and 1.9 s in 0.6.0's runs, and 1.4, 0.5 and 1.7 s in the others. The tables list the runs in order.

## Claims

| | 0.6.0 | etcd in those runs | Fixed | etcd in those runs |
|---|---|---|---|---|
| A lone claim's median, ms | 2.02, 1.96, 2.02 | 1.48, 1.41, 1.66 | 1.85, 2.15, 2.05 | 1.42, 1.48, 1.62 |
| Thousands of claims a second, 48 clients | 10.2, 10.0, 9.6 | 8.6, 8.4, 8.0 | 10.4, 9.3, 9.3 | 8.1, 8.4, 8.0 |
| 600 clients | 35.4, 34.7, 32.9 | 11.6, 11.0, 11.8 | 34.7, 32.7, 31.9 | 11.0, 11.2, 10.8 |
| Thousands of compare-and-sets, 600 clients | 49.5, 46.2, 45.8 | 11.8, 11.2, 11.9 | **44.0, 42.9, 40.5** | 11.2, 11.6, 10.8 |
| Thousands of increments of one row, 48 clients | 12.8, 11.9, 11.9 | 0.22, 0.21, 0.23 | 11.6, 11.9, 10.4 | 0.22, 0.21, 0.20 |

With 600 clients, the median fell by 6% for claims and 7% for compare-and-sets. But etcd's fell by 5 to 6% in the same runs, so noise may explain much of that. With 48 clients, neither commit reaches twice etcd's rate.

## One-row writes

| Thousands a second | 0.6.0 | PostgreSQL in those runs | Fixed | PostgreSQL in those runs |
|---|---|---|---|---|
| 1 client | 2.1, 2.0, 2.2 | 2.9, 3.0, 2.8 | 2.0, 2.3, 1.8 | 2.6, 3.1, 2.7 |
| 16 | 19.1, 19.3, 20.0 | 20.9, 21.0, 21.7 | 16.1, 19.9, 17.9 | 19.3, 22.0, 20.1 |
| 128 | 41.6, 43.2, 41.1 | 67.8, 66.2, 67.0 | **35.2, 41.7, 34.6** | 61.6, 68.1, 65.1 |

With 128 clients, the share of PostgreSQL's rate went from 0.61, 0.65 and 0.61 to 0.57, 0.61 and 0.53.

## The bad hour

| Six nodes, ms | Small writes' p99 lag: 0.6.0 | Fixed | Longest acknowledgement: 0.6.0 | Fixed | Reads' p99: 0.6.0 | Fixed |
|---|---|---|---|---|---|---|
| Calm | 118, 118, 119 | 118, 119, 118 | 43, 9, 7 | 33, 10, 21 | 1.4, 1.6, 1.6 | 1.1, 1.3, 1.2 |
| Burst | 246, 153, 165 | 153, 142, 140 | 332, 254, 160 | 99, 71, 55 | 91, 49, 68 | 3.7, 4.5, 4.3 |
| Update of 1M rows | 139, 149, 139 | 156, 154, **924** | 60, 131, 51 | 92, 65, **870** | 13, 11, 16 | 4.6, 3.9, 4.0 |
| Delete of 1M rows | 129, 132, 140 | 136, 137, **650** | 72, 60, 90 | 97, 65, **576** | 9.5, 11, 8.9 | 8.9, 4.4, 5.2 |
| Index | 124, 128, 124 | 132, 126, **413** | 22, 36, 14 | 32, 20, **364** | 17, 7.2, 13 | 3.3, 6.8, 14 |

| | 0.6.0 | Fixed |
|---|---|---|
| Other writes' p99 lag in the burst, ms | 2,312, 1,076, 2,101 | 209, 169, 156 |
| The update's time, over SQLite's | 5.0, 7.4, 7.1 | 6.2, 6.8, 7.8 |
| The delete's | 3.7, 3.5, 3.9 | 3.0, 3.2, 4.2 |
| The most memory of a node, MB | 245, 207, 213 | 158, 152, 160 |

**The last run misses the target of 250 ms in three phases.** Its acknowledgements were slow, while reads stayed quick and the host's waits were small. Slow syncs of the disk would look like that, but so would a writer that waits for large work. We recorded no times of syncs in that run, so we cannot say which it was.

## The slow run's seed again

0.6.0 and the later commit 1678fc7b ran the bad hour in turn, three times each, with `SEED=58142`, `ROWS=2M` and `PHASES=calm,backfill,delete,index`. Beside each run, a loop timed a write of 4 KiB and its `fdatasync` on the same file system every 50 ms. Every run passed its checks.

| Run | Waits for the host, s | Small writes' p99 lag in calm, update, delete and index, ms | Longest acknowledgement in each, ms | The loop's p99 and longest, ms |
|---|---|---|---|---|
| 0.6.0, first | 0.1 | 118, 133, 125, 135 | 9, 37, 56, 58 | 80, 186 |
| Fixed, first | 0.2 | 118, 136, 121, 120 | 6, 88, 58, 28 | 78, 213 |
| 0.6.0, second | **1,388** | 443, 4,101, 6,180, 3,812 | 460, 1,016, 3,150, 886 | 62, 220 |
| Fixed, second | **824** | 378, 527, 6,850, 4,479 | 457, 280, 466, 437 | 47, 311 |
| 0.6.0, third | **44** | 122, 163, 147, 282 | 13, 100, 126, 117 | 104, 381 |
| Fixed, third | **13** | 120, 232, 166, 249 | 12, 114, 107, 239 | 122, 415 |

**Only the first pair had a quiet host, and there the two commits are alike.** So the seed alone does not make 1678fc7b slow. In the other pairs the host withheld the processors, and reads slowed too, unlike in the slow run: their p99 reached 52 s and 28 s in the second pair, and 46 and 47 ms in the third. Those pairs cannot compare the commits.

**The cause is still unknown.** One quiet run cannot rule out a rare stall in the code, and these runs had another commit and no burst before the update. The disk can hold a sync for 0.2 to 0.4 s beside either commit. But the loop also covered each run's setup and checks, where its longest syncs fell, and it saw none near 0.9 s.
