# The full-size runs after 0.1.0

## The problem

The broadcast, the writer and joining had all been rebuilt, and measured on at most 65 real nodes. [The released run](past-runs.md#the-full-size-run) had one core a node,
and its lag included the driver's round trip. [The manual](../journal/earlier-figures.md#the-full-size-run) has the new figures, and `experiments/machines/results/` every phase.

## How we ran it

| Question | Options | Choice |
|---|---|---|
| One long script, or several | One failed check voids a run's figures, and comparing 900 nodes takes only 10 s | Four acts, each with its own checks |
| Where a region's nodes go | A machine's tunnel is one thread at about 60 µs a packet, and a main entry moves some 5,000 a second | Three machines a region, so no machine has several regions' relays. Hops inside a machine are then quicker than real ones |
| Cores | Two a node would have lasted 18 minutes, and 1.6 lasted 23 | 1.6. We used 16 minutes |
| Timing lag | The driver's round trip is as large as the target | An observer beside every node, and one clock follower a machine |

Rehearsals found three faults in our tools and none in the node. The observer took half a core in a backlog. The promise checker [took a few recorded nodes for the whole fleet](checker.md#stops-mounts-copies-and-floods).
And our first update of 100,000 rows had scattered keys by accident, which proved the harder case, so we kept both.

## 900 nodes, at fccd98f

897 empty nodes joined three that held 4M rows in about 80 s.

| Phase | Lag p50, p99, maximum | Over after |
|---|---|---|
| Steady, 30 s. Shorter steady spells had a p99 of 182 to 214 | 79, 158, 444 | |
| 45 killed, 20 of them main relays | 77, 167, 375 | 5.6 s from their restart |
| 45 frozen | 78, 151, 254 | 4.5 s from their thaw |
| A region returns after 45 s | 78, 153, 1,343 | 10 s |
| 50 join empty | 80, 175, 369 | 17 s; the median node 7 |
| An update of 100,000 rows in a key range | 82, 228, 1,537 | 7.7 s |
| 60,000 rows/s for 10 s | 910, 8,963, 10,321 | 10 s from its end |

| Miss | What we know of its cause |
|---|---|
| Excess of 13 and 71 ms, against 6 and 15 | It follows the hosts' load. The 8 observed nodes whose hosts took under 3% of their time had 10.7 and 35 ms; the 14 at up to 10% had 12 and 43; the other 10 had 17 and 102. So the hosts explain about half of the p99. With four regions, the same density gave 8.4 and 15. We suspect the exits, whose 59 packets for a write pass one tunnel thread in about 4 ms, and [a later run cleared them](bad-hour-at-900.md#it-was-the-hosts) |
| 151 ms with 1% loss, where being frozen under the same loss gave 56 | Not traced. Phases with no fault ranged from 61 to 152, so one run cannot tell the loss from the hosts or a drawn bulk edit |
| The burst: 9 s at p99, and 0.9 s at the median | CPU. The median machine was 85% busy. The best observed node had a p99 of 0.7 s and the worst 10 s, while writes were acknowledged within 0.23 s. So it waits at those who apply, and not at the origins |
| A scattered update of 100,000 rows holds its origin's writes for 10 s | Its subquery makes it a slow write, and the node's other writes wait for one. A profile at 1M rows showed page lookups and checksums. Widening the cache for own writes, between the rehearsal and the run, left it at 10.5 and 10.9 s. A key range takes 1 s |
| Those updates took 7 and 12 s more to reach the last node | Not traced |
| Fifty joiners: 17, 22 and 40 s for the last, and 7 to 8 for the median | In the first, fetching took 4 to 13 s and installing under 1 s. We did not trace the slowest |
| An empty region: 29, 21 and 26 s | One node installed in 6 to 7 s, and others that we looked at took 15 to 23 s to fetch. All fifteen share three machines |
| Memory of 291 MB | The most was 180 before the burst. It was still 229 to 276 in the joins that followed |
| 67 µs of CPU a row | It includes the modelled links. A nearly idle node of 900 used 4% of a core in the rehearsal, which is 7 µs a row |

Healthy nodes no longer notice a return or a join: their p99 was 153 to 182 ms meanwhile, against 158.

## 105 machines, at 1be6e1e

The network itself delayed packets, and lost 1% of those between regions in all but the first 90 s.

| Event | Result |
|---|---|
| Steady; with loss | Excess 8.0 and 42 ms; 8.5 and 44. Ten of the 14 observed nodes had a p99 of 23 to 26 |
| Six machines lose power; a region of 15; all 105 | Ready after 6, 9 and 7 s at the median, and 13 s at worst |
| A region is cut off for 35 s, and six machines lose power meanwhile | Back 17 s after the driver's heal, of which 8 s passed before the real one. **Healthy nodes' p99 was 2.0 s.** This build was from before [the backlog's new pace](backlog.md#the-pace), and we have not repeated it on real links |
| Two of the seven voters are destroyed | p99 142 ms. 41 strict writes outlived their origin |

The promise checker found no violation in any act. It does not judge `local` when others make the faults.

**The benchmark failed its `writes` and `reads` checks in the blackout**, with 638 connection resets, so that act has no figures but the restart times from the nodes' logs. Its checks of the contents passed.
The power cuts came 5 to 10 s late, so one region lost power after the driver had counted it as back. We believe that the other resets were the driver's idle connections, which a power cut does not close.
We did not run it again. The other acts' power cuts and partition were 4 to 9 s late too.

## What to try next

1. Let a node's small writes pass its own slow one, and find where that one's 100 µs a row go.
2. Trace single writes through an exit at 60 regions, to tell the tunnel from the engine.
3. Find why a region's later nodes fetch three times slower than its first.
4. Have the benchmark drop a node's connections when a fault takes it down.
