# Where the time goes on 900 nodes

**In short.** 0.6.0 kept its promises at full size through kills, cuts and joins, but did not come back from a boot of every machine. The machines were 40% idle, and the late ones mostly waited for others. So the next work is on how nodes coordinate, and not on the cost of a row.

## The question

Does 0.6.0 keep its promises on 900 nodes in 60 regions, with 4M rows and 6,000 row changes a second, through ordinary faults? And where does its time go? That load needs about 350 cores, so one machine cannot say.

## The run

Commit 3c833375 ran once, with link-time optimisation, on 113 virtual machines of eight AMD EPYC cores and eight nodes each. Two more drove the load and ran the checker. Delays and cuts were modelled. The hosts were busy: they took 8% of the median machine's time, and 39% at p90.

It played [the acts](../experiments/machines/README.md) `day` and `split`. Then all nodes were killed, lost their marks, and started together. [The results](../experiments/machines/results/900-nodes-day.txt) have every figure.

Both acts passed the benchmark's checks and the checker's, with 287,788 acknowledged writes. The checker did not put *local* or *stays deleted* to the test.

## The main job

A request here is one small write reaching one node, between nodes that had no fault. Times are in ms. **The limit** is the network's delay, which is 133 at p99, plus what a bare probe added in the same seconds. The probe sends plain packets by the same routes, and syncs at each end.

| Phase | Lag: half; 90%; 99% | Excess at p99: ours; the probe's | The median machine's time, %: computing; disk; taken by its host; waiting | Why the last were last |
|---|---|---|---|---|
| Calm | 83; 133; **223** | 158; 54 | 42; 5; 8; 45 | Slower machines. Where neither end's host took over 10%, p99 was 149 |
| 45 nodes restart | 90; 156; **1,038** | 957; 186 | 48; 5; 8; 39 | A slower machine, and then waiting. One host took 60 to 80% of its machine, whose nodes accused healthy peers. Every node then called each of those |
| A region is cut off | 89; 154; **9,328** | 8,991; 285 | 48; 5; 7; 40 | The same on two machines, whose links then filled. A node's sockets rose from 1,000 to 1,750. Where neither host took over 25%, p99 was 208 |
| A third of the fleet returns | 154; 636; **1,613** | 1,058 over 40 s; 50 | 73; 3; 4; 20 | More work: 173 nodes merged a snapshot. On quiet hosts p99 was 812 |

Sending was not timed apart from computing. In calm a node sent 0.5 Mbit/s at the median and the busiest relay 38, and a node's CPU for all its work was 52 µs a row, or 0.31 cores. Waiting is idle time. In calm that is the wait for the next write, since the network's delay is most of the lag.

## Work that a fault brings

Times are in seconds.

| Work | The limit, and how it is counted | Half are done; 90%; the last | Why the last were last |
|---|---|---|---|
| 897 join empty | 16: eight files of 791 MB on each disk, at an assumed 400 MB/s | 46; 61; 109 | Not traced |
| 50 join empty, under load | 6: that file at 1 Gbit/s, uncompressed | 11; not recorded; 28 | Not traced |
| 45 restart | About 1 | 2.1; not recorded; 5.2 | Not traced |
| A region returns after 35 s | 1.5: 15 MB at 300 Mbit/s, and 210,000 rows at 5 µs | 13; not recorded; 17 | Not traced. 51 nodes that had never been away merged a snapshot too |
| A third returns after 30 s | 1, counted likewise | 4; 10; 16 | Not traced |
| A cut-off region counts as dead; a third of the fleet does | The promise is 10 | 15 to 20; 20 to 25, on the median node | Waiting: each death is found and judged by itself |
| All 900 boot | Opening the file, which took 3 at the median and 19 at most, and two round trips | 15; **never; never** | More work, which being late adds to |

After 190 s of that boot, 116 nodes were not ready, three voters among them, and none was fresh. They had sent 224 GB, with no load but one lease each. A stuck node had sent 636 MB at the median and used 67 s of CPU, against 164 MB and 18 s for a ready one. The worst machines' links were full, so quicker links might have got through.

## What it says

In calm, the excess is 2.9 times the probe's, and the slow hosts explain most of the tail. Everything else comes from one thing: a node's reaction to trouble grows with the fleet, and being late adds work. A booted node swaps whole version vectors with every other, three times a second. Each node asks each voter about each death.

That shows on one machine of 32 cores too. These ranges cover three runs each, in turn:

| | 0.5.0 | 0.6.0 |
|---|---|---|
| 150 nodes boot: MB from a node; seconds | 1.2 to 1.3; 3.8 to 3.9 | 1.2 to 1.3; 3.8 to 3.9 |
| 450 boot: MB from a node; nodes that are ready after 45 s | 27 to 29; 404 to 444 | 29 to 30; 318 to 373 |
| A region of those is cut off: kB a second from a node | 10 to 11 | 28 to 29 |
| Seconds until it counts as dead | 11 to 14 | 12 to 16 |

So the next step is to give each reaction a fixed fan-out, and to keep one question in flight for each peer. The 13 s of a returning region and the last joiner's 28 must be traced before anything changes there.
