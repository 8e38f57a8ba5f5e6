# A crowd and its seeds

**In short.** [897 joiners jammed their three seeds](nine-hundred-again.md#forming-the-fleet). The transport answered a full link by measuring it, and the measuring kept it full. 0.6.0 has the same fault, and was lucky on its one run.

## The rig

[`crowd/run`](../experiments/crowd/run) puts three seeds behind one real kernel queue of 40 Mbit/s and 200 ms. Then 200 empty nodes start in 40 regions, and fetch 25 MB. Each packet costs the link 600 bytes more, so it carries about 8,000 small packets a second. We chose that since a virtual machine's network is short of packets, and not of bytes. The real link's limit was not measured.

A patched build counted what the three seeds sent each second, from 10 s to 20. Each column is one run, with no joiner beside the seeds.

| | Before | With slower soundings and later repeats |
|---|---|---|
| Reports on others' datagrams | 8,258 | 314 |
| Their own soundings and probes | 3,323 | 255 |
| Repeats of datagrams, beside first copies | 927, 256 | 111, 784 |
| Summaries, pongs and rumours | 956 | 980 |
| Chunks, MB | 0.15 | 2.4 |
| Packets that the queue dropped in the whole run | 242,615 in 50 s | 5,762 in 60 s |
| Nodes ready after 47 s | 11 | About 150 |

We had suspected the soundings of busy bulk connections, samples and one-way repeats. The seeds had sent next to no bulk by then, and none of the other two.

## Four causes

1. **Stuck connections.** A connection that has not moved for 0.7 s sounds its path, to learn whether loss is the cause. It did so fifty times a second, and each sounding drew a report. A seed's full link drops its acknowledgements, so every joiner's connection to it is stuck, and the reports fill that link. Three things fed that:
   - A connection also counted as stuck if it merely had a frame on its way, 0.7 s after an earlier write.
   - A report was overdue after the round trip of an *empty* path. So a queue drew repeats, and probes of full size.
   - Nothing bounded the number of connections that sounded.
2. **The joiners' questions.** While it waited, each asked its seeds for about three summaries and three admissions a second, and swapped rumours after every pong. None of that was of use before its snapshot had come.
3. **Bulk at the lowest rate.** A far connection that had carried only an offer and some probes was cut by others' queue, from that trickle to 16 KB/s. The snapshot then followed at that rate.
4. **No way out.** A slow joiner [tries rivals](slow-sources.md), but knew only those that had started when its image was made. Those were the seeds. So chains crawled for minutes beside 130 idle donors.

## Options

| Way | Verdict |
|---|---|
| **Stuck connections sound five times a second, and at most fifty at that pace** | Chosen. Sixteen soundings still find a loss that could stall TCP |
| Sound quickly until the round trip shows a queue | Not built. A session that opens during the jam takes the queue for its route |
| A budget for the reports that a node sends | Not built. A missing report draws a probe of full size, and the soundings would still fill the way in |
| **After 5 s, an empty node asks for summaries each 3 s while it fetches, asks one sponsor, and swaps rumours after one pong in eight** | Chosen. A shorter join sends what it did |
| Lift the limit of a flow that stays at the lowest rate | Not built. [Such lifts were contagious](wandering-delay.md#jitter) |
| Sample any node that was admitted with the joiner | Not built. One that is still fetching wins the trial, and has no image to give |
| **Ask eight of those whether they are ready, and try them first** | Chosen |

In virtual time, thirty regions of fifteen joiners had three donors that crawled, one only after its first client. Without that last change, 330 were still waiting after 160 s. With it, none was after 60 s. We first asked only as a trial began, and the rests between trials made that too seldom.

## Results

These runs had two of the joiners beside the seeds, as the real one had five, and ended after 110 s. Other work kept the machine's load at 80 to 330 on 32 cores, so the times are rough. Only 0.6.0 was a release build.

| | Of 200, ready by the end | Seconds until half; 90% | Packets dropped, thousands | Datagrams from that machine, thousands |
|---|---|---|---|---|
| 0.6.0 | 2, 2, 2 | Never | 1,314, 1,282, 386 | 624, 618, 338 |
| Before these changes, once | 13 | Never | 180 | 271 |
| All but the joiners' questions, and with only one rest cut short | 92, 187, 58 | 82; 109 in the best | 38, 45, 33 | 240, 247, 177 |
| **Now** | 184, 198, 200 | 90; 110, then 92; 103, then 57; 82 | 11, 9, 31 | 178, 194, 201 |

The runs of 0.6.0 came between the others. The link needs only a few seconds for one copy, so this is still far from the limit.

## On 900 real nodes

**Do 897 empty nodes now join three seeds, and does the fleet return from a boot now that all voters must?** The rig guesses at the limit of the seeds' link, and has a fifth of the joiners, so only real machines can say. No load runs, so twelve nodes can share each machine of eight cores. That takes 75 machines, and two for the driver.

**Both do.** Commit f5893fee ran once, as a release build, for 80 core-hours. The seeds had 795 MB, and shared their machine with nine joiners.

| Seconds | The limit | The first | Half | 90% | The last |
|---|---|---|---|---|---|
| 897 join | About 10: one copy over the seeds' link | 18 | 85 | 97 | 124 |
| All boot: ready | Opening the file, about 1, and two round trips | 2.6 | 5.9 | 6.7 | 13.4 |
| All boot: fresh | | 6.9 | 8.1 | 9.9 | 13.7 |

All 900 then had the same digest, and none had logged an error while it joined.

- **Joining** took 109 s on 0.6.0, and had not ended after 300 s in [the last run](nine-hundred-again.md#forming-the-fleet). Each is one run on other hosts, and those had eight nodes to a machine.
- **The joiners waited for the seeds' link.** That machine sent 70 to 100 MB a second for 80 s, in 10,000 to 17,000 packets, and was 55 to 77% busy. That is about eight copies side by side, so the chains all ended together. Serving one chain first would be far quicker. In the last run the link carried only 20 MB a second, and we cannot say how much of that was the jam and how much the host.
- **The boot** had a lease on each node, no load and no linearizable table, so no node waited for saved claims. The median node had sent 3.2 MB when it was fresh, where the target is 2. The busiest had sent 213. We did not trace why the last were last.

## What it costs

- A lossy path that carries only the live lane is found lossy up to a few seconds later.
- After a queue, a blocked path is doubted later, by one and a half times that queue.
- A node that has waited 5 s may take a few seconds longer to be admitted, if some of its sponsors are cut off from the voters.

## What is left

- What a seed sends still grows with the number of joiners: a pong, a ping and a few acknowledgements a second for each. It no longer grows with the jam.
- Far bulk gives way to any queue that comes and goes, and regrows slowly. So while small frames fill the seeds' link, the first chains are slow.
- Each busy far bulk connection still sounds fifty times a second, however slow it is.
- A node that calls a witness in another region is taken by it for a neighbour, and may become one of its detours.
- We did not trace why the last of fifty joiners took 50 s under load.
