# A node that is starved of CPU answers late and applies late

**Found by** [the benchmark of 0.4.0](../figures-of-0.4.0.md#what-this-does-not-show), on a host that held CPU back.

**How it shows.** Reads and peers' writes were up to 20 s late. We staged it with three busy loops on the reading node's two cores, on a machine that was crowded anyway.

```sh
meshrow bench bad-hour --nodes 3 --regions 3 --rows 400k --load-sorted --pin 20-21,22-23,24-25 --large-rows 100k --gap 300k --seed 7341 --digests \
  --phases calm,burst,backfill,index,split --phase-secs 5 --warmup 1 --observe fra,iad,sin --read-nodes 1 --read-rate 10k --peak-rate 30k --settle 90
```

**Profile.** These are percentages of one core in the burst, at 67bf0f65, from each thread's `schedstat`.

| Threads | Running | Waiting for a core |
|---|---|---|
| Six for reads | 55 to 78 | 280 to 480 |
| The writer | 14 to 23 | 70 to 85 |
| The engine | 5 to 7 | 23 to 55 |

So the writer hardly ever waits for anything but a core. No quick read went to the threads of low priority. The node is asked for more work than it has CPU for, and queues grow until that ends.

**0.3.0 copes worse,** as it does [on a quiet machine](../checks-of-0.5.0.md#reads-against-030). Here it ran once, straight afterwards, while the machine's load was higher. Its burst took 160 s against 30, and we stopped its split after 8 minutes. It had over 150 threads for reads, which left its writer about 10%.

**Open.** [Two faults of priority](catching_up_gave_way_to_reads.md) are fixed. What remains needs cheaper reads and a cheaper writer, since a larger share for either makes the other later.

**Who starves first.** [A later script](../../experiments/starved/shares) gave a node on two cores 10,000 reads and 30,000 peers' rows a second, beside busy loops. Each figure is a p99 in ms from one run of 6 s, on a busy machine. Six threads for clients are the default.

| Busy loops | Lag and reads with 2 threads | With 6 | With 12 |
|---|---|---|---|
| 2 | 99; 5.0 | 26; 2.4 | 177; 2.9 |
| 4 | 161; **1,983** | 97; 8.9 | 197; 22 |
| 8 | | **509**; 28 | **2,866**; 3.7 |
| 16 | | **11,941; 2,494** | Not finished |

The kernel shares by thread, so the writer falls behind first, once one thread's share is less than it needs. The default was the best of the three. To hold reads back for the writer would give most of that time to the other programs, so we did not build it. What could help is a second thread for the writer's work on two cores, used only while it waits for a core. [Lanes](../lanes.md) could be that thread. Nobody has tried it.

**Cheaper reads.** In a profile at 20,000 reads a second, the kernel had about a quarter of the clients' threads' time, and comparing, hashing and copying pages about 14%. No other function had over 4%. So no one change would halve a read's cost, and none was made.

**Test.** `known_issue_that_a_node_starved_of_cpu_shows_heavy_writes_seconds_late` shows the late writes in simulated time. No test shows the late reads.
