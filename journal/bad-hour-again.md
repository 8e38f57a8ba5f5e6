# The bad hour on 900 nodes, again

**In short.** We ran the bad hour on 900 real nodes a second time, and every check passed. Small writes kept a p99 lag under 250 ms through a backfill, a mass delete, a new index, a retry loop, a region's return and fifty joins. **They did not in bursts of 60,000 rows a second,** where the p99 was 2.4 to 5.9 s, because about one node in twenty could not keep up.

## The question

[The first run](bad-hour-at-900.md) failed its checks, and had lags of up to 47 s. We have since [changed how slow nodes behave](overrun.md), and mended the driver.

**Does a fleet of 900 now keep every promise through the bad hour, with no stampede into snapshots? And how far is its p99 lag from 250 ms, with the two cores a node that the targets assume?**

One machine cannot tell. A node takes about a core in a burst, so 32 cores hold two regions. The simulator has no disks, and no processes that compete for cores.

The smallest cluster for that has 226 machines of eight cores, with four nodes on each, and two more for the driver and the checker. The acts and the seed are those of the first run.

## The run

Commit c2e37775 ran once, built without LTO, with 4M rows. It cost 425 core-hours. Delays were modelled, and the region's cut was real. [The results](../experiments/machines/results/900-nodes-bad-hour-again.txt) have every figure.

**Three things differ from the first run, so no gain below can be credited to the code alone.**

- A node had two cores and a quarter of a disk, against 1.6 and a fifth.
- The driver opened its connections beforehand, so a burst no longer includes their cost. It was 2 ms late at p99, where it had been 6 s.
- The hosts were others. In the median second they took 4 to 7% of a machine's time, and at p99 35 to 51%.

The benchmark's checks passed on all 900 nodes, and accounted for 807,990 acknowledged writes. The checker put all eleven promises to the test on 21 nodes, and they held. Copies matched 1 s after writes paused.

## Figures

Times are ms. The first run's bad hour failed its checks.

| Phase | Small writes' lag, p50 | p99 | The first run's p99 | |
|---|---|---|---|---|
| Calm | 76 | 154 | 169 | |
| 66,000 rows/s for 10 s | 141 | **5,943** | 7,170 | |
| The 20 s after it | 75 | **1,212** | 12,214 | |
| The same burst, until 5% are killed | 135 | **2,376** | 9,513 | |
| Its second half | 233 | **5,073** | 15,577 | |
| They restart | 76 | **861** | 12,507 | The last had caught up after 7.9 s |
| A backfill of 1M rows | 77 | 210 | 8,401 | Everywhere after 14 s, against 40 |
| A delete of 1M rows | 77 | 178 | 235 | 13 s, against 53 |
| An index on 1.2M rows | 77 | 156 | 159 | |
| A retry loop | 80 | 167 | 207 | |
| A region is cut off | 74 | 146 | 163 | |
| 60,000 rows/s for 20 s, meanwhile | 149 | **3,213** | 25,089 | |
| The 10 s after it | 75 | **684** | 47,095 | |
| The region returns | 75 | 156 | 30,828 | Its last node had caught up after **11.1 s** |
| 50 join empty | 74 | 151 | 353 | The last after 11.1 s, against 33 |

The longest acknowledgement of a small write was **790** beside the backfill, **197** beside the delete and **289** beside the index. The target is 150.

The median proxy's reads had a p99 of 1.7 to **5** in each 10 s, and the worst one's **13 to 212**. The longest read took **370**, against 171 in the first run. The median node's memory peaked at 238 MB, and the highest at **313**.

In the calm act the excess was **11.0** at p50 and **51** at p99, where the bare probe had 6.7 and 25. It was **42** with 5% killed, and **36** with 1% loss.

## Why the bursts still miss

At the worst moment of the first and third bursts, 60 and 42 nodes were over 10,000 transactions behind. Ten seconds after each, at most four were. `known_issue_that_a_burst_from_many_nodes_leaves_the_slowest_seconds_behind` shows such lag in simulated time.

| Small writes' lag, p90 and p99 | First burst | Second | Third |
|---|---|---|---|
| Neither end's host took over 3% | 164, 240 | 338, 1,066 | 267, 2,575 |
| Neither took over 10% | 193, 343 | 360, 996 | 284, 1,896 |
| All | 448, 5,943 | 481, 4,758 | 359, 3,213 |

**We had expected the hosts to explain it all, and they explain only the first burst.** In the others, nodes on quiet hosts missed too. Only those two bursts included much syncing of the file, but we have not shown that this is the cause.

The average writer ran for 53 to 55% of a burst, and waited for a core for another 18 to 23%. That leaves about a quarter of its time for syncs and to spare. Yet the median machine was only 60 to 67% busy. The engine ran for about 21%, and waited for as long again.

The broadcast is no longer the problem. In the third burst, no hop of a write that took the usual way had a p99 over 66. In the first run's second burst each long hop had over 200. 15 machines dropped datagrams, against 75.

## No stampede

The act had 103 snapshots. Ninety were of nodes that had been killed, cut off or wiped. **No other node took one in or after a burst,** against 554 in the first run's third burst alone.

The other 13 came during the retry loop, on nodes that had never been away. The three that we looked at were under 2,000 transactions behind, and merged 7 to 9 MB. We have not traced why.

## What to try next

1. Find why a writer waits for a core on a machine that is a third idle. Four nodes shared eight cores here, so the rule that keeps other threads off a saturated writer's core was not in force. Pin each node to two cores, on one quiet machine, and compare.
2. Time the writer through a sync of the file in a burst, with four nodes on one disk.
3. [Apply the oldest writes first](overrun.md#what-to-try-next) while no single origin floods.
4. Log why a node turns to a snapshot, and then stage the retry loop.
