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

The page journal mended `data.db` after most cuts, by up to 4,230 pages. A cheaper test gave the same result on one machine: each node on an ext4 loop device, shut down without flushing its journal, 113 cuts in two runs.

## 57 machines with 4M rows

Steady lag matched the simulator: 42 ms above the floor, where it gives 21 without contention for cores or a tunnel.

Two guesses were wrong.

- **We thought that byte budgets and a low-priority thread would hide a snapshot from healthy nodes.** With 50 joiners, their p99 went from 160 ms to 6.4 s. Reads stayed under 30 ms and acknowledgements rose with the lag, so the writers were slow and the network was not. The likely cause, not confirmed, is that an image writes over a gigabyte to the disk that the log syncs on, while its open read keeps the WAL from starting over. The next things to try are compressing straight from the open read with no copy on disk, pacing that by bytes, and preferring a donor that takes few writes.
- **We thought that a burst would be limited by applying.** The simulator assumes so and gives 197 ms. In fact the writes queued at their origins, for 7 s. With 54 writers, three make half of the writes, 10,000 rows a second each, on top of applying 50,000. At 900 nodes each hot origin has a fifteenth of that, so this fleet overstates it, but nothing has shown that yet.
