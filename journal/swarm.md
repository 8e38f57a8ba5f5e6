# A large transaction from several peers at once

**In short.** A transaction of 220 MB took five times as long to reach 60 regions as to cross one link. Nodes now fetch different parts of it from several peers at once, and pass them on, much as BitTorrent does. In the simulator that took 8 s in place of 29.

## The problem

220 MB take one link 5.9 s, and took 29 s to reach 60 regions. Pulls formed a tree in which each node fed two, so each got half an uplink and the leaves' uplinks were idle.

## Options

| Way | Verdict |
|---|---|
| Push it as smaller ones are, at a set pace | Not built. The origin does not know the links, and a thin one would overflow its queue |
| A fixed tree for each stripe, from the list of members | Not built. One slow or dead node stalls a stripe for all below it |
| Send it as an image, by chains and detours | Not built. A chain goes at its slowest node's pace, and referrals take a round trip for each region |
| **Partners swap lists, and each asks for what it lacks** | Chosen. The asker's window follows each partner's delay, so it needs no knowledge of links |

Only the last was built, so its only rival in figures is the tree. Simulated, one run each, with writers that take 1 µs a row:

| 220 MB to 60 regions | Tree of pulls, s | Swarm, s | Copies into a region |
|---|---|---|---|
| One node in each | 28.1 | 15.3 | |
| Four in each | 29.2 | 8.0 | 2.65, now 1.0 |

```sh
meshrow-traffic run --scenario large --large-mb 220 --nodes 240 --rate 100 --row-micros 1
```

With one node in a region, everything must leave by the origin's own link abroad, and some fragments leave twice.

The first row is from before the fix below. Both are from before a node gave back its staged copy of a transaction over 16 MiB at the commit, which it does because the kept copy filled a disk.
It then [serves its partners from the log](bugs/staged_copy_fills_small_disk.md).

## What we got wrong

At first only a pushed fragment made a node join. A neighbour of the origin could pull its first fragment before the push came, and in one run a node
was still without the transaction at the end. That ended once pulled fragments counted too.

## A chain

Seven nodes that could each reach only the next, at 40 Mbit/s, took 32 s for 20 MB. One link takes 4 s. Their counts of bytes showed why. Pushes go round one broken link, and no further,
so only two nodes joined the swarm. Each of the others heard of the transaction from a summary, once the node before it had committed all of it.

Nodes could already pass on what they had staged. So a node that must pull a transaction of over 4 MiB now tells its neighbours at once, and they pull from it.

| One run each, on a busy machine | Before | After |
|---|---|---|
| 20 MB | 32 s | 19 s |
| 12 MB, which is pushed whole | Not run | 12 s |

The time is now that of two legs, however long the chain: the pushed hops, and then the pulled ones. Telling neighbours of pushed transactions too would join the legs. We left that out, since in a healthy fleet
the news would race the push, and start needless pulls.

## What is left

Backlogs of many small transactions still [go by the tree](bugs/heavy_data_reaches_many_regions_late.md), and images by chains. It has not been timed on real processes.
