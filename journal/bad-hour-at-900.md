# The bad hour on 900 nodes

**In short.** We ran 900 nodes on 180 machines, to answer two questions. The slow tail of lag in calm came from the machines' hosts, and not from our relays. And the bad hour missed its target: in bursts, nodes that lacked CPU fell 7 to 47 s behind, and hundreds of healthy nodes began to take snapshots.

## The questions

One 32-core machine holds about 60 nodes under the workload, and the simulator gives its nodes cores and disks of their own. So neither can answer these.

1. [The last run](full-size.md) had a p99 excess of 71 ms in calm, where the simulator gives 6. **Was that the hosts, or our exits?** An exit sends 59 packets for each write, so only 60 regions show it.
2. **Do the bad hour and a region's return hold at 900 nodes,** on real disks and links? Six nodes have no relays, 150 times fewer origins, and one disk.

The smallest fleet that answers the first is the one that raised it: 180 machines of eight cores, with five nodes on each.

| To tell apart | We record |
|---|---|
| Our code from the machines | A bare probe that takes a write's way on the same machines, at the same time |
| The exits from the other hops | Each step of one write in 64, from the nodes' logs |
| The hosts from our own load | Each machine's busy and stolen time and its longest oversleep, in each second |

## The run

Commit 11c2e952 ran once, built without LTO and with that log on. A node had 1.6 cores, where the targets assume two, and five shared a disk. It held 4M rows, and 1.1M more for the delete.
Delays were modelled. The region's cut was real. The cluster cost 362 core-hours, and a trial on four machines cost 8. Loading on three machines, and adding the rest afterwards, saved about 50.

[`experiments/machines`](../experiments/machines/README.md) has the commands, and [every figure](../experiments/machines/results/900-nodes-bad-hour.txt). Times here are in ms.

897 empty nodes joined in 49 s, against about 80 last time.

## It was the hosts

| Excess in 40 s of calm | p50 | p99 |
|---|---|---|
| Meshrow, as its readers see it | 11.9 | 60 |
| The bare probe | 7.3 | 40 |
| Meshrow from the origin's commit, where no host on the way took over 2% of that second | 5.0 | 14.7 |
| The same, where one took 3 to 9% | 6.2 | 17.7 |
| The same, where one took more, which is four ways in five | 10.0 | 62 |
| The probe, where neither end's host took over 2% | 4.7 | 13.8 |

The origin's commit adds 2 ms at the median. So quiet hosts would give about 7 ms and over 15, which still misses 6 and 15.

The slowest 2% of the ways took 93 ms on average. Of that, 52 were the receiver's commit and 24 its last hop. **The exit took 0.2,** the hop to it 3, and the hop from it 10, against the probe's 7. Our suspicion of the exits was wrong.

With 5% killed the p99 excess was 62, and with 1% loss 43. Neither fault shows above the hosts' noise. Every check of this act passed.

## The bad hour does not hold

**This act failed its checks, so its figures serve only for diagnosis.** One of 50 wiped nodes never started again: its port was still in use 4 s after the kill.
We infer that our script was at fault. It took a zombie main thread for a dead process, and now waits for every thread. The run was not repeated.

So the checker reported `converges` as broken, by that node alone. It put the other ten promises to the test on 21 nodes, and they held. The other 899 nodes had one digest, when compared two minutes later.
The benchmark gave up before its own checks, so nothing accounted for its writes. It now runs them all the same.

| Phase | Small writes' lag, p50 | p99 | |
|---|---|---|---|
| Calm | 78 | 169 | |
| 66,000 rows/s for 10 s | 125 | **7,170** | And 12,214 in the 20 s after it |
| The same again, until 5% are killed | 343 | **9,513** | |
| Its second half | 892 | **15,577** | They were ready 7 s after their restart, and the last after 13 |
| A backfill of 1M rows | 81 | **8,401** | Acknowledged in 6.7 s. The median node showed it after 12 s, and the last after 40 |
| A delete of 1M rows | 78 | 235 | 5.5, 9.4 and 53 s |
| An index on 1.2M rows | 77 | 159 | |
| A retry loop | 84 | 207 | |
| A region is cut off | 76 | 163 | |
| 60,000 rows/s for 20 s, meanwhile | 530 | **25,089** | And 47,095 in the 10 s after it |
| The region returns | 101 | **30,828** | Its last merge ended after 21 s. The fleet had not recovered from the burst, so this says little about a return |
| 50 join empty | 79 | **353** | The median in 9 s, the 49th in 33 |

The median proxy's reads had a p99 of 2 to 9 ms in each 10 s, and the worst one's 26 to 75. The longest read took 171.

Three things went wrong in the bursts.

1. **Nodes on starved hosts fall behind, and they are more than 1%.** In the second burst the median machine was 79% busy, and a tenth lost 19% or more to their hosts. Of the 14 slowest machines, 13 had lost 17 to 51%. Nearly all of their lag was a wait in the inbox. The hops before it took about 40 ms at the median.
   One machine, which lost half of its time, went on taking snapshots for two minutes. It is probably the last node of both large statements.
2. **Healthy nodes stampede into snapshots.** In the 20 s burst, 554 nodes that were never cut off began a merge, among them 131 of the 280 on quiet hosts. A merge took 18 s at the median and 64 at worst, on machines that had no CPU to spare.
   After the second burst 132 that were never down began within the same half second, all over the world. They were still merging when the backfill came.
3. **The driver was late.** In the first and third bursts little arrived for 6 s, and the first then came at up to 98,000 rows a second. We guess that it was opening connections. Its report would have told, and was lost with the act.

On one machine in the third burst, the five writers took 31% of the time, the engines 17%, checkpoints 8% and the tunnel 6%. No function had over 1.4%. 75 machines dropped datagrams for want of buffer, and none had in calm.

## The trial

[Fifteen nodes on three machines](../experiments/machines/results/15-nodes-bad-hour.txt) played the same act at commit 275a69ae, and broke no promise. Small writes had a p99 lag of 170 to 394 in the bursts, and 843 as a region returned.
The first try started too late to drive anything, and used up the delete.

A rehearsal of 16 processes broke `converges` (43 s) and `local` (5.2 s) on a machine that ran at a tenth of its speed or less.

## What to try next

1. **Make a merge cost its node's writer in the traffic simulator,** and give a region's nodes limited CPU. Then decide whether a node that is merely slow should merge at all. We have no proof that the stampede was worse than replay, since the burst with most merges was also the longest.
   This shows the stampede, but there it does no harm: `meshrow-traffic run --scenario starved --nodes 40 --regions 4 --rate 6600 --row-micros 3 --seconds 20 --trace`.
   From the code we infer two triggers. `was_cut_off` is also true of a slow node, which then follows others' donor without a forecast. And a slow node's old pulls count as a backlog, which gets no patience.
2. Cut the CPU that a row takes. A node that loses half of 1.6 cores has 12 µs for each row of this burst, and the profiled machine took about 20. Backpressure rightly ignores a slow minority, so nothing else can keep such nodes under 250 ms.
3. Have the driver open its connections before a burst.
4. Then repeat the act, with a minute between each burst and what follows it.
