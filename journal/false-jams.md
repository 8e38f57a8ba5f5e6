# Sound links that passed for bad ones

**In short.** The rules for bad links took a busy origin's sound link for a lossy or a full one, and its writes then showed 2 s late. There were five causes, and each now has a test that failed before. Bursts, retry loops and a relay's death are as prompt as in 0.5.0 again. **A row still takes more CPU than it did.**

## The causes

[Real rates](real-rates.md#the-stalls-that-remain) traced the chain, and guessed at its first link. We built each step in a model before changing it. So each figure below is that change's own gain, in the test that names it.

| Cause | Now | Before | After |
|---|---|---|---|
| Overtaken datagrams counted as lost. That made the path lossy for 10 s, and held a stream to its window | One counts as lost once another has come that left 20 ms later | 58% of a stream of 4 MB/s was dropped by its sender | None |
| A queue of 10 ms made frames wait in the sender, for up to a second | They wait for half a round trip, and the rest take TCP, unless the queue is over 50 ms. A lossy path with no queue has four times the window | 5% was dropped | None, and all came within 200 ms |
| The engine timed answers from end to end. So a busy node looked like a queue, and batches that took TCP beside datagrams looked lost | The transport times packets in the kernel, and tells the engine which paths are clear. On those, neither counts | 42 verdicts of a full link in one bad hour, with the next two changes off too | None |
| 24 KiB of short transactions at once made their origin heavy. They lost their spare copies, and waited for the bulk lane to be dialled | Short transactions are heavy only over 3 MiB a second | 1.1 copies | 3 |
| A long gap was left to pushes for 0.6 or 2 s | Once later short pushes have passed it, for 150 ms | 380 to 1,385 ms | 374 to 382 |

Link shaping rounds each datagram's wait down, and so lets later ones pass. We read that in its code, and left it, since real networks reorder too.

The transport's word counts for 4 s, and is withdrawn with the first report of a queue or of loss. A peer of 0.5.0 and a path without UDP get no such word, so the old rules hold there. Neither simulator gives it.

## The result

One node wrote 45,000 rows a second for 9 s, with two bulk edits, to a peer 96 ms away by round trip. The programs took turns on eight cores of a busy machine, without LTO.

```sh
meshrow bench --nodes 2 --regions 2 --rows 100k --rate 45k --write-on n0 --observe n1 --no-strict --read-rate 0 --digests --warmup 1 --duration 9 --bulk-at 1 --bulk-at 3 --sample-every 100
```

| p99 lag in ms | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| 0b295b3d | 189 | **2,161** | 248 | **2,168** | 220 |
| With these changes | 139 | 138 | 137 | 153 | 139 |

On three busy cores, both programs were too slow for 40,000, and their medians were 0.9 to 3.4 s.

### Against 0.5.0

These took turns on an idle 32-core EPYC, with LTO and the data in memory. A star marks a run in which the host took about a tenth of the CPU away.

```sh
meshrow bench --nodes 60 --regions 20 --rows 40k --duration 12 --warmup 3 --read-rate 100 --digests --loss 1 --fault 6:kill:5%
meshrow bench bad-hour --nodes 6 --regions 3 --rows 200k --load-sorted --digests --node-cores 4 --observe fra,iad,sin --read-nodes 1 --read-rate 2k --phase-secs 4 --phases calm,burst,retries,death
```

| | 0.5.0 | b9af9907's changes |
|---|---|---|
| 60 nodes at 1% loss: median excess, ms | 4.3, 4.2, 5.4* | 4.7, 6.3*, 4.6 |
| Its p99 | 13, 18, 25* | **45**, 21*, 14 |
| Its p99 after three nodes die, two of them relays | 9.7, 10.9, 16.2* | 11.4, 30.1*, 11.7 |
| CPU for a row, µs | 46, 44, 51* | **50, 51*, 52** |
| Six nodes: small writes' p99 in a burst of 60,000 | 120, 119, 120* | 119, 121*, 120 |
| Beside a retry loop | 132, 130, 130* | 131, 132*, 132 |
| With a relay's death in a burst | 118, 119, 120* | 119, 120*, 122 |
| The longest lag then | 125, 123, 251* | 126, 131*, 415 |

So the bad hour is level, with four cores a node. We did not run it with two, or on a disk. On 60 nodes the median excess is 0.4 ms longer and CPU about an eighth higher, and we have not traced either.

### Bad links since

In the simulator, with 900 nodes and six bad links of 60, one short run each gave a p99 over those links of 136 ms at 20% loss. Links that flap had 251 ms from the end of their first outage, and at most 501. [An earlier run](full-links.md#what-it-gains) had 119, counted from 5 or 6 s on, so the two do not compare.

## Beside a load on a thin link

Other origins were once 35 s late beside one node's load of 10 MB, on starved cores. We found two causes, and cannot say which that run had.

**A small gap waited behind the load.** An answer of over 16 KiB took the bulk lane, where the whole load might be queued. An answer also follows the log's order, so a pull for both origins brought only the load. Now an origin with long pushes, or one that has filled an answer while others got nothing, is a *hog*. The others are pulled apart from it, 48 KiB at a time, outside that lane. In the simulator such a gap took 7.9 s, and takes 0.8. Pulling them apart gained nothing by itself.

**The starved link was really overloaded.** That test's link is a Python process on the nodes' cores. In our starved runs it carried 0.2 to 2.7 Mbit/s of its 10, and even the uncapped paths overflowed. Senders then rightly left every origin to pulls. Two fleets on three cores were 20 to 47 s late so, with the change above. One fleet on three busy cores had a p99 of about 0.3 s in one run, and 14.6 in another, which had no counters. With cores of its own it had 116 ms.

We first guessed that a dip in the link's rate would show the 35 s. Three runs with one gave at most 3.8.

## What lost

[Making every busy origin heavy](../experiments/rate/heavy.patch) would send it by TCP alone, which carries a few hundred kB a second over a long path at 1% loss. We rejected that on paper. Nor did we widen a sound path's window, which a default receive buffer could not hold.

## What is left

These were read in the code, and not tested.

- **Word of a full link lapses 10 s after its last queue,** though a paced load may go on. A gap's answer can then take the bulk lane again. The sender should keep an ask in that lane for as long as it holds anything.
- **A limit on pushes does not rise while the region is behind,** even if it lacks only a hog's load. The others are then pulled for as long.
- **An overrun node works through datagrams that are many seconds old.** It could drop those that have outlived their second.
