# What separate machines showed

Everything before this ran on one machine, mostly with data in memory, so syncs were free and a kill was not a power cut.

## Power loss

Five machines took 500 transactions a second from the recorder, half of them strict, for 170 s. Nodes lost power 18 times: three times all together, and once inside a partition, and two machines were destroyed for good while taking strict writes.

| | First run | Second run |
|---|---|---|
| Acknowledged writes that outlived a restart of their node | 27,435, none lost | 29,096, none lost |
| Strict writes that outlived their origin | 7,956, none lost | 8,285, none lost |
| Reads that went backwards or showed part of a transaction | 0 | 0 |
| Verdict | **Failed**: three live queries were stale at the end | Passed |

The first failure was the recorder's. A machine that loses power sends no reset, and the recorder ignored the stream's heartbeat, so it waited on a dead socket. It now uses TCP keepalive, which still catches a stalled stream from a live node. The second run had the same seed and the same faults. Users' clients can make the same mistake, which is why the heartbeat exists.

After snapshots, versions and the write path had been rebuilt, the same seed passed again under 15 cuts and two lost machines: 23,556 writes outlived a restart and 7,727 strict ones their origin. That run had no joiner. A later test, which cuts the power at each sync of an install, found [a bug there](durability.md).

The page journal mended `data.db` after most cuts, by up to 4,230 pages. A cheaper test gave the same result on one machine: each node on an ext4 loop device, shut down without flushing its journal, 113 cuts in two runs.

## 57 machines with 4M rows

Steady lag matched the simulator: 42 ms above the floor, where it gives 21 without contention for cores or a tunnel.

Two guesses were wrong.

- **We thought that byte budgets and a low-priority thread would hide a snapshot from healthy nodes.** With 50 joiners, their p99 went from 160 ms to 6.4 s. Reads stayed under 30 ms and acknowledgements rose with the lag, so the writers were slow and the network was not. The likely cause, not confirmed, is that an image writes over a gigabyte to the disk that the log syncs on, while its open read keeps the WAL from starting over. A donor now [makes no copy and holds no read](catch-up.md), and the stall has not come back.
- **We thought that a burst would be limited by applying.** The simulator assumes so and gives 197 ms. In fact the writes queued at their origins, for 7 s. With 54 writers, three make half of the writes, 10,000 rows a second each, on top of applying 50,000. At 900 nodes each hot origin has a fifteenth of that, so this fleet overstates it, but nothing has shown that yet.

## Growing to 900

`experiments/machines` plays one script of faults. We ran it at five sizes, with 4M rows and 6,000 row changes a second, and fixed what
each showed. Most machines had one core, and a network tunnelled in software that costs about 100 µs of that core for each packet. Lag is
in ms, among the nodes that no fault touched, and each row is one run.

| Nodes, regions | Steady p50 / p99 (floor) | After 5% are killed | A region is back after | Joiners: median, slowest | What it showed |
|---|---|---|---|---|---|
| 66, 6 | 91 / 154 (115) | 272 | 13 s | 15, 19 s (four) | Bulk edits took 570 to 1,000 ms, because each ran three times |
| 66, 49, steady only | 109 / 520 (130), and 115 / 531 | | | | Busy relays spent their whole core on packets |
| 183, 60 | 136 / 611 (142) | 445 | 13 s | 31, 86 s | A relay on a slow machine fell 10 s behind and kept the duty. It refused its own writes for 43 s. Joiners chose busy donors |
| 452, 60 | 127 / 285 (135) | 218 | 47 s | 15, 33 s | The same faults, whose fixes had not landed |
| 806, 60 | **Failed** | | Never, under load | | The region stayed 40 s or more behind until writes stopped, and the checker's nodes took 42 s to agree |
| 900, 60 | 127 / 222 (132) | 289 | 14 s | 10, 21 s | Every check passed |

- **Six regions said nothing about sixty.** A relay's packets grow with the regions, and the simulator gives engines and packets no cost. Spacing a busy relay's batches by [each region's slack](broadcast.md) halved them, and cost about 30 ms at the median.
- **A fix for one case broke its mirror.** Taking a backlog in stamp order spares the healthy nodes when a region returns, and it was measured with two origins in the backlog. But the returning nodes have a backlog too, of every origin. The engine searched all 800 queues again for each transaction, which let it take 1,300 a second while 1,200 more arrived. It now keeps the heads in a heap, and gives the writer four times as much at once when over 64 origins are behind.
- **We had the evidence one run earlier and misread it.** The 47 s at 452 nodes was put down to one starved relay, without looking at which nodes had been slow. That it was the same cause is an inference.
- **The protocol simulator could not see it,** since its fleets are small and its engines take no time. No test yet measures an engine's CPU with hundreds of origins behind.

We chose a shared clock over a driver that reaches into the machines. Each machine sleeps until its fault is due, and the driver is told the same times. That needs no remote shell, and a fault lands within tens of milliseconds on all of them.
