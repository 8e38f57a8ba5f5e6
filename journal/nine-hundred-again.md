# 900 nodes, with a bounded reaction to trouble

## The question

[0.6.0 did not come back from a boot of 900 nodes](where-the-time-goes.md), and two starved machines made every node call every other. Each reaction now has a fixed fan-out in the simulator. **Does that hold on 900 real nodes with 4M rows, and where does their time go now?**

One machine cannot say, since the brief's load takes about 350 cores. The smallest cluster that leaves half of them idle has 113 machines of eight cores, and two more for the driver and the checker.

## The answer

**The fleet now returns from a boot, and a cut shows in time. The tail of slow machines is no better, and joining got much worse.**

| | 0.6.0 | Now | Target |
|---|---|---|---|
| All 900 boot: half, 90% and the last are ready, s | 15, never, never | 15, 16, **59**; again 14, 14, **60** | All in 30, and fresh |
| The median node has sent by then, MB | 164 in 190 s | 3.6 | 2 |
| A region counts as dead; a third does, on the median node, s | 15 to 20; 20 to 25 | 8; 9 to 11 | 10 |
| Healthy nodes' p99 lag through restarts, a cut and heals, against calm | 4.7 to 42 times | 0.6 to 2.4 times, but calm was 715 ms | 1.25 |
| Calm excess at p99, against the probe's | 2.9 times | **10 times** | 2 |
| A region returns after 35 s: the median node, the last, s | 13, 17 | **15.5, 20** | 4 |
| Healthy nodes that then merge a snapshot | 51 | 0 | 0 |
| A third returns after 30 s: the median node, the last, s | 8.8, 14 | 10, **58** | |
| Fifty join under load: the median node, the last, s | 11, 28 | 13, **50** | 12 |
| 897 join | All in 109 s | **5 in 300 s** | |

Each side is one run, on other hosts, so small differences mean nothing. The three rows on returns measure [a design](short-cuts.md) that we undid after this run, so heals work as in 0.6.0 again.

## The run

Commit ae4aa077 ran once, as a release build, with eight nodes on each machine. Delays and cuts were modelled. Hosts took 5% of the median machine's time, and 28% at p90. One took 35 to 65% of its machine throughout. It cost 461 core-hours, of which 230 went on forming the fleet. [The results](../experiments/machines/results/900-nodes-bounded.txt) have every figure.

| Act | Checks |
|---|---|
| `day`, `split` | Passed the benchmark's and the checker's, with 287,160 acknowledged writes. `split` and the later acts had a lease on each node |
| `idle-boot` | Has none |
| `boot` | Ran with only the checker's load: the benchmark was still waiting for the last nodes of the boot before. We began the checker's record too early, so it took that earlier boot for a breach of *local*. It found no breach of another promise |
| `bursts` | **Failed.** The checked nodes took 55 s to match, and three writes took 5 to 12 s. Eight nodes on the slowest machine were still three minutes stale when we ended the run, so the benchmark gave no verdict |

The run came before the rule that [all voters must return from a boot](bugs/images_of_two_voters_show_old_rows.md). With it, one slow voter holds up every node.

## Where the time goes

Lag is that of small writes between nodes that had no fault, in ms. The limit is the network's 133 at p99, plus the probe's excess.

| Phase | Lag: half; 90%; 99% | 99%, where neither host took over 25% | The probe's excess at p99 | The median machine, %: busy; taken by its host | Why the last were last |
|---|---|---|---|---|---|
| Calm | 85; 142; **715** | 165 | 62 | 47; 5 | Slower machines |
| 45 nodes restart | 87; 156; **823** | 251 | 133 | 50; 4 | The same |
| A region is cut off | 87; 146; **415** | 173 | 96 | 48; 4 | The same |
| It returns | 93; 183; **635** | 383 | 124 | 50; 5 | Not traced |
| Fifty join | 97; 203; **1,078** | 182 | 183 | 52; 4 | Slower machines |
| A third returns | 135; 466; **1,715** | 1,707 | 123 | 67; 3 | More work: all replay the other side's writes |
| A burst of 66,000 rows a second | 8,747; 29,327; **71,190** | 52,396 | 547 | 90; 7 | More work. A row took about 60 µs in calm, and a node has one core |

The rest of a machine's time was idle or spent waiting for its disk, which we did not tell apart. In calm a node sent 0.5 Mbit/s and the busiest relay 39. So between sound machines, calm lag is within the limit. Trouble no longer spreads: a node sent 0.6 Mbit/s during the region's cut, where it had sent 1.5.

| Work | The limit, s | Half are done; 90%; the last | Why the last were last |
|---|---|---|---|
| All 900 boot | Opening the file, which took 4 at the median and 10 at p90, and two round trips | 15; 16; 59 | The slowest machine, whose nodes took up to 52 s to open their files. 891 were ready and fresh in 28 s. No node was ready before 15.3 s, since [all waited for the slowest voter](#why-no-node-was-ready-sooner) |
| 45 restart | About 1 | 3; 11; 14 | Not traced |
| A region returns | 1.5 | 15.5; not recorded; 20 | Computing. Its two machines were 81 to 90% busy, and its nodes named their own core as the cause |
| A third returns | 1 | 10; not recorded; 58 | Slower machines. Of the eleven nodes that were behind after 30 s, ten had hosts that took 34 to 61% |
| Fifty join | 6 | 13; not recorded; 50 | Most took 4 s to find a donor, 5 to 7 to fetch and 0.5 to install. The slow ones fetched for 13 to 30 s |

## Why no node was ready sooner

The power failed while voters held a claim that they had saved and not applied. [A booted node waits for such claims](bugs/booted_node_lacks_saved_claims.md), and only the end of the term decides them. After a boot of all, that needs every acceptor. The logs of the first boot give these times, in seconds from the start:

| Step | The first; half; 90% of the nodes |
|---|---|
| The file is open | 0.5; 4.0; 9.0 |
| The node waits only for the saved claims, as 852 did | 5.8; 11.8; 13.0 |
| The last of the seven voters has come that far | 12.1 |
| The term has ended, and the node is ready | 15.3; 15.4; 15.5 |

So 12 s went on the slowest voter, and 3 s on recovering its votes and ending the term. Meanwhile four voters dropped frames because their queues were full: they sent 86 to 321 MB each. The wait itself is needed, since any voter may be the last to hold a confirmed claim. What could be gained is in the voters' load, which we have not reduced.

## Forming the fleet

After 300 s, only the five joiners on the seeds' own machine were ready. About fifty chains of nodes fetched from that machine at once, and shared the 20 MB a second that it could send. Each seed had made four or five snapshots. We killed the nodes that were furthest behind and started them again, twice, and all were ready after about twelve minutes. [One cause is since fixed](bugs/crowd_adds_load_to_slow_donors.md). But the link was jammed within 5 s, before that cause could act, by [the transport's own measuring](crowds.md).

## What stands in the way

1. **The cost of replaying a row.** [Replaying a short cut](short-cuts.md) gained in the simulator, which charges little for a row. Here 210,000 rows in small transactions took about as long as merging them had. Its one gain is that no node merges.
2. **That design took away a starved node's way out.** In 0.6.0 it followed any merge that it heard of, which also brought it up to date. We infer that this is why the last of the third took 58 s and not 14. A node that is short of CPU should merge when that costs it less.
3. **A slow machine still slows the writes that it makes and shows.** They are most of the slowest hundredth. Nothing in the overlay can hide that from its own nodes.
4. **Bursts need more than a core.** The last run of bursts gave each node 1.6. Here each node's threads waited for a core three to thirty times as long as they ran, and nothing held the writers back enough.
