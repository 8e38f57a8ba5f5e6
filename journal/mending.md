# Broadcast: mending on every hop, and a tick that follows commits

## The problem

[Three planes](three-planes.md) over [datagrams](datagrams.md) left four gaps. On 33 machines the excess was 10 ms at p50, and 66 to 477 at p99
with 5% loss. The simulated maximum after failures was 1.7 s. A spare entry received 123 to 142 bytes a row. A first entry sent 206 Mbit/s in a burst.
The targets are 6 and 15 ms, 500 ms, 120 bytes and 50 Mbit/s.

The driver's round trip was part of that excess, so we first wrote an [observer](../experiments/observer) that writes and reads marks on each
node's own machine, on one clock. It showed 8.2 and 23 ms, where the driver showed 10.4 and 24 and the probe 5.5 and 11.

## What a review of the datagrams found

Nothing that loses data. Keys are new for each connection, so no nonce repeats across restarts or copied disks. These cost time:

- **A path stayed on datagrams for as long as any report came.** One that began to drop large datagrams, or 30% of all, kept losing frames.
  Shutting it would put a link that is bad for every packet on TCP, which does worst there. So a path in doubt now sends both ways.
  A block that begins under load cost 1.6 s in place of 2.4 (one run each, on a busy machine).
- **A firewall that admits only answers lets UDP through**, because both ends probe, and forgets the flow when it is idle. Probes now go every 25 s. At first each was of full size, which took an idle node of four from 723 to 1,126 bytes a second in the 10 s that held them, and failed the check of idle traffic. They are now padded only on a path that is shut, owes a report or carries long frames.
- **A node without a fleet passed pushes on under no fleet's name**, and every fleet took those.

## What each change gains

Simulated unless marked, one run each. `experiments/broadcast/mending-switches.patch` has the switches. Rows marked * compare with the code before
all of these changes, in a case that only that change bears on.

| Change | Case | Without | With |
|---|---|---|---|
| A tick of 2 ms, not 4 | 300 nodes: excess p50 / p99 | 5.0 / 8.1 | 3.8 / 6.4 |
| | 33 machines: p50, and CPU for a row | 7.9 to 8.2; 58 to 64 µs | 6.1 to 6.5; 67 to 72 µs |
| A frame that may well be lost goes twice * | 33 nodes, 5% loss: p99 / p99.9; bytes a row | 20.5 / 468; 60 | 5.6 / 11.6; 114 |
| Batches are numbered abroad too | 300 nodes, 5% frozen, 1% loss: the maximum | 1,133 | 375 |
| Both, in place of a bulk edit's copy by TCP * | 900 nodes, 1% loss: the maximum | 1,032 | 455 |
| Each exit's successor keeps its links open | 900 nodes, 5% frozen, 1% loss: the maximum | 736 | 369 |
| Two entries on each later plane | 900 nodes: the worst node's bytes a row | 125 | 93 |
| An entry shares its copying past 40 Mbit/s * | 105 nodes in 7 regions, a burst: Mbit/s; excess p99 | 206; 131 | 55; 159 |
| Later exits gather for 4 and 12 ms | 33 machines: datagrams into a spare entry in a run | 24,000 | 19,000 to 22,000 |

The last row is with the shorter tick, which adds 3,000. Gathering did not change the lag that we could measure. We did not measure the spacing of a bulk edit's
pieces apart. It is there because 1,600 datagrams at once would overflow a real uplink's queue; the model's queue has no end.

The targets for excess and CPU collide, and excess wins: the shorter tick costs about 9 µs a row.

**The tick follows the time from arrival to commit**, at the median node of the region, which tells the entry in its answers. The entry's own
lateness was the wrong sign: its thread is woken first, and stays punctual while writers starve. The entry's own commits would let one slow disk slow a region.

## Real links

33 machines of two cores, in one region of 15 and six of 3, with an MTU of 1,500. Each cell is the p99 excess of a run of 11 s, in ms, and † marks
one that drew a bulk edit. [Every run](../experiments/machines/results/observed.txt) is recorded.

**The hosts were busy.** They took 1 to 52% of each machine's CPU time. In set A two starved machines set the p99 of every build, so the figures in
brackets leave those two out. Sets B and C ran after the five worst were replaced.

| Case | Set | p50 | p99 | 0.1.0: p99 | Probe: p99 |
|---|---|---|---|---|---|
| Clean | B | 6.1 to 6.2 | 18, 18 | | 12, 26 |
| | A | 7.4 to 8.6 | 90, 121, 222† (19, 23, 24†) | 92, 126†, 196† (45, 77†, 90†) | 46 |
| 1% loss between regions | C | 5.2 | 16, 17 | | |
| | A | 9.3 to 10.1 | 138, 184†, 311 (26, 31, 60†) | 187, 193, 220 (180, 185, 197) | 27 |
| 5% loss | A | 8.1 to 8.9 | 36, 39, 55† | | 35 |
| 1% loss inside the large region | B | 6.2 | 22 | | |
| | A | 8.0 to 8.9 | 98, 296†, 429 (27, 31, 50†) | | 158 |
| Jitter of 10 ms, 5% reordered | A | 10.2 to 11.9 | 32, 34, 145 (31, 33, 43) | | 47 |
| UDP blocked | B | 7.2 to 8.0 | 31, 31, 44 | | |
| A plain node's link at 10 Mbit/s | B | 5.6 to 5.9 | 17, 20, 28 | | |
| Two first entries killed | B | 6.1 to 6.2 | 22, 30, 44† | | |
| Frozen | B | 5.5 to 6.5 | 20, 21, 21, 32, 34, 40 | | |
| Killed, with 1% loss | A | 8.0 to 10.1 | 88†, 116, 185 (27, 35, 49†) | | |
| Frozen, with 1% loss | A | 9.2 to 10.2 | 104, 116†, 227 (31, 39, 52†) | | |
| A bulk edit, which itself took 288 to 344 | B | 5.7 to 6.7 | 20, 21, 28, 34, 47, 49 | | |
| The same with 1% loss: 481 and 567 | A | 7.5 to 7.8 | 165, 252 (68, 85) | | |
| A transaction of 10 MB | B | 6.1 to 6.2 | 89, 103, 136 | | |

The median of 0.1.0 was 25 to 29. [Earlier runs](past-runs.md#real-links) have it in the other cases. A plain node received 51 to 53 bytes a row before IP's
headers, and a spare entry of a small region 110 to 112 with them, or up to 132 under 1% loss. The promise checker passed beside all 12 runs that had it,
with loss, kills, freezes and a capped link.

## Where the milliseconds go

Medians of one run of set C. The first, and the sums of the others up to an entry and up to a plain node, are measured. The split inside those sums is inferred.

| Step | ms | Limit |
|---|---|---|
| The origin's HTTP, SQL and sync | 1.6 | One sync: 0.2 to 0.7 |
| The hop to an exit, for half of the writes, and the tunnel at both ends | 0.4 | 0.1 |
| The entry's tick | 1.0 | 0, at more CPU |
| The reader's sync and commit | 0.9 | One sync |
| The observer's query | 0.3 | Not part of the excess |
| The hop from the entry, behind its other copies | 1.0 | 0.25 |

The tail is mostly the origin's: a write's own p99 is 8 to 10 ms. On a busy origin that is also a relay, the tunnel alone took 0.4 of a core, and
the writer waited 2 ms for a core at p99.

## Processes on one machine

Three runs at 69919bb on 32 cores, with modelled links. The host took 37%, 22% and 1% of the 60 processes' time. The driver's polling is included.

| Fleet | Excess p50 | p99 | p99.9 | CPU a row, µs: median, busiest | Bytes a row: the same |
|---|---|---|---|---|---|
| 60 in 30 regions, 6,000 rows/s | 7.6, 5.6, 4.6 | 25, 14, 11 | 18 to 104 | 53 to 57, 88 | 64 to 69, 120 |
| The same with 1% loss | 5.4, 5.4, 4.6 | 19, 15, 16 | 39 to 186 | 54 to 57, 92 | 70 to 75, 126 |
| 300 in 60 regions, 400 rows/s | 19, 12, 9.6 | 57, 37, 19 | 27 to 79 | 192 to 242, 333 | 221 to 325, 445 |
| The same at 1,000 rows/s | 43, 35, 26 | 125, 71, 75 | 79 to 172 | 97 to 112, 169 | 120 to 129, 207 |

## What failed, and wrong guesses

- **A longer tick did not rescue 300 processes.** We blamed the commits. A profile of 100 processes at 400 rows a second shows the engine's thread at 60% of the CPU,
  with 350 wake-ups a second for 80 transactions. In a region of five, every node is a relay. Link shaping adds wake-ups of its own, which we did not count apart.
- **A first entry with an uplink of 10 Mbit/s kept its role**, since its short answers got through, and its region fell up to 17 s behind. It now steps down.
  That is not enough: what it had diverted to TCP, up to 2 MiB for each peer, clogs its uplink for many seconds more, and writes that depend on its own wait too.
  On 24 processes of a busy machine the p99 excess was 1.6 s over the next 12 s, against 3.8. On 33 machines, where the capped entry was also one of the two busy origins, it was 22 s.
  Such an origin no longer does its own copying, which we did not measure.
- **A bulk edit now takes one plane for each piece**, so a relay that has just frozen holds it up until it is replaced. One simulated run that drew both had a
  maximum of 1,944 ms, where the copy by TCP gave 927.
- **Sending twice made the window shrink.** Twice the datagrams meant twice the samples, and one in 250 of those shows an eighth lost by chance.
- **The machine's own disk, and a higher priority, changed nothing** that stood out from the noise.

## To try next

1. Drop a diverted frame that has waited half a second, so that a thin uplink recovers at once.
2. Send a bulk edit's pieces again on a second plane, after the first copies.
3. Send spare entries only the ids of a batch, which would help regions of under twelve nodes.
4. Let a spare entry of a quiet fleet sleep until the first entry's batch is overdue, and not wake for its own copy.
5. Overlap the crossing with the origin's sync, and release the write with a short second message.

## Idle traffic after members are replaced

After eight members of a fleet of four are replaced, its idle frames average 76 to 77 bytes, against 63 before. At 84830e1 they went from 60 to 62. The check allows a quarter more,
and passed in eleven runs of eleven. Full-size probes were one cause, and are gone from idle paths. [A later look](hidden-failures.md#tests-that-failed-now-and-then) did not see the growth again.

## Appendix: the rules in detail

The manual gives the ordinary case. These are the exact rules and limits, as of commit 93108e8.

### Relays

Entries and exits are a region's *relays*. For each plane, every node ranks a region's members by the same hash and uses the first that answers it. There is no election. A plane's hash changes every 15 minutes, one plane at a time, except in regions of up to three nodes. From twelve nodes on, the second and third planes each have two entries, one for each half of the fleet's regions. `meshrow status` says whether a node is an entry, and `/v1/status` has `"relay": "main"` for the first, `"spare"` for the others, or `null`.

Each message names its receiver's duty, and any member carries out any duty. Nodes that disagree about the relays lose some batching and nothing else.

No write waits for a failure to be noticed while one of its planes works. Noticing only restores the redundancy. A message asks for an answer every 0.5 s on the first plane and every second on the others, or more often on the way to an exit and down a large region. After three unanswered asks, each given a round trip and 50 ms, the sender doubts the receiver, moves down the ranking, and probes the doubted node until it answers. On the first plane, and on the way to any exit, it also sends again what the silent node was given in the last 3 s, up to 128 KiB for another region. A refused or reset connection is doubted at once.

The links that the next write would take are kept open, as are those of each exit's successor. Those of the next term are opened ahead, so an idle fleet is as quick as a busy one.

### When things go wrong

| Case | What happens |
|---|---|
| A packet between regions is lost, or a relay dies or freezes | The next plane's copy serves, 5 to 9 ms later. An entry that hears nothing from those ahead of it stops waiting for them |
| A path loses over 1.8% of its frames | The transport sends each twice. A frame of four datagrams reaches that at 0.45% loss |
| A packet inside a region is lost, or every copy of a write | Batches are numbered on each hop, and the receiver asks for one that was skipped. Inside a region an empty batch follows the last of a run, after 4 ms if any was lost in the last ten minutes and otherwise after 40 |
| A relay of every plane is dead | One is replaced and the write is sent again: after about 0.2 s if it is an exit, and 1 to 2 s if all three are entries |
| A first entry has too little CPU | Once its own writer has been over 150 ms late for about 1.5 s, it steps down for 15 minutes, provided that the next in the ranking keeps up and the region has over three nodes. A node that is starting or catching up is passed over too |
| A first entry's uplink is too thin | Once most of its region has answered over 30 ms late for a second, it steps down in the same way. Its own writes, and those that depend on them, stay late until its queues have drained |
| Two regions cannot reach each other | After two entries of a plane have failed, the exit asks the nearest third region that can. Longer chains are left to repair |
| A node can send but not hear | Others route around it. It doubts everyone, and sends its own writes to each region itself |
| An origin would make one exit send over 28 Mbit/s | It shares the copying among more nodes of its region. It also sends at most one batch in 30 µs for each other region, which is 550 a second with 60 |
| An exit's uplink is full all the same | A first exit hands batches to the nearest entries abroad, which do the copying, and the others drop theirs. It assumes uplinks of 240 Mbit/s |
| A link to another region is silent, or answers over 250 ms late | It gets 64 KiB more, and then 16 KiB a second until it answers promptly. Repair brings the rest. If it neither answers nor breaks for 6 s, it works one way. It then gets every new push, and what it missed at up to 30 Mbit/s. If a push is lost there, later writes wait until the link works both ways |
| A transaction of 64 to 256 KiB | Each fragment takes one plane in datagrams, which wait for no slow start. An exit spaces the fragments to fit its uplink, so small writes pass them. With 300 ms of copying queued, it shares them out abroad |
| A transaction over 256 KiB | Each fragment takes one plane, over TCP, and is shared out abroad in the same way. Over 512 KiB they take the bulk lane, behind live changes |
| A transaction over 15 MiB | Only its first fragment is pushed. Nodes swap the rest with each other |
| No node has a region | The fleet is one region, and each level of its tree may cross the world. Lag is about three times the network's delay |
