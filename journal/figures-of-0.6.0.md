# Figures of 0.6.0

**In short.** On four cores the release takes about one and a half times the rows of 0.5.0, where we had aimed for over twice. On two cores it takes no more. Small writes stay within 250 ms in 20 of the bad hour's 21 phases, where 0.5.0 did in 14. Three things are worse, and none is traced: small writes in a plain burst, one-row writes from 128 clients, and the time of a large update.

## The release against 0.5.0

Commit b1a78a7a and 0.5.0 ran [`experiments/release/run`](../experiments/release/run) in turn, with LTO and the seeds 73210 to 73212, on 32 AMD EPYC cores. No check failed. **The host favoured the new code:** the machine waited for it 419, 156 and 71 s in 0.5.0's runs, and 220, 6 and 17 in the release's. The third turn left the rates out for want of time, so those have two runs and not three.

| 60 nodes in calm | 0.5.0 | 0.6.0 |
|---|---|---|
| p99 lag, ms | 138, 142, 141 | 139, 142, 138 |
| Excess at p50 | 7.6, 4.2, 5.0 | 9.0, 4.2, 4.4 |
| At p99 | 18.5, 7.6, 63 | 23, 8.2, 24 |
| After 5% are killed | 19, 7.8, 10 | 20, 8.5, 10 |
| CPU for a row, µs | 57, 48, 53 | 58, 48, 54 |

The host's noise is larger than any difference here. [Quieter runs](#the-first-comparison-with-050) of earlier commits had the new code 4 to 16% dearer in CPU, and we do not take these for proof that this is gone.

| Six nodes, ms | Small writes' p99: 0.5.0 | 0.6.0 | Longest acknowledgement: 0.5.0 | 0.6.0 | Reads' p99: 0.5.0 | 0.6.0 |
|---|---|---|---|---|---|---|
| Calm | 118, 118, 118 | 121, 119, 118 | 10, 11, 11 | 17, 8, 8 | 1.2, 1.1, 1.9 | 2.5, 1.6, 1.3 |
| Burst | 142, 132, 168 | **310, 208, 186** | 68, 67, 120 | 177, 141, 126 | 44, 19, 90 | 37, 12, 100 |
| Update of 1M rows | 275, 282, 320 | 193, 222, 212 | 229, 212, 248 | 156, 142, 172 | 26, 14, 14 | **620**, 28, 23 |
| Delete of 1M rows | 171, 173, 190 | 190, 149, 232 | 110, 116, 159 | 111, 84, 192 | 178, 57, 51 | 70, 13, 14 |
| Index | 362, 164, 225 | 182, 141, 182 | 240, 107, 145 | 102, 62, 109 | 33, 9, 32 | 38, 6, 14 |
| Retry loop | 200, 150, 182 | 139, 136, 138 | 76, 78, 97 | 22, 17, 20 | 18, 5, 7 | 5, 2, 4 |
| A relay's death in a burst | 1,323, 299, 257 | 218, 243, 193 | 619, 252, 252 | 134, 321, 286 | 273, 90, 30 | 19, 10, 19 |

The burst's own writes had a p99 of 1,703, 916 and 2,994 ms with 0.5.0, and 483, 447 and 261 now. The update was everywhere in 4.2, 5.8 and 5.4 times SQLite's time, and now in 7.1, 5.9 and 6.2.

| Rows in memory | Offered | 0.5.0: thousands taken; p99 lag, ms | 0.6.0 |
|---|---|---|---|
| Own, two cores | 65,000 | 63, 66; 1,143, 410 | 65, 65; 292, 382 |
| | 100,000 | 70, 72 | 69, 69 |
| Own, four cores | 90,000 | 60, 65; 6,554, 5,134 | 90, 89; 137, 145 |
| | 140,000 | 69, 70 | 110, 116 |
| Half own, four cores | 120,000 | 87, 93; 5,802, 4,250 | 121, 119; 182, 219 |
| | 200,000 | 98, 100 | 144, 150 |
| Peers', four cores | 140,000 | 116, 117; 4,556, 5,060 | 142, 142; 140, 153 |
| | 240,000 | 121, 160 | 228, 229 |

[On another day](real-rates.md#against-050), 0.5.0 took 95,000 of its own rows on four cores, and 119,000 with half its own. So the host may account for much of the gain in those two rows.

| One-row writes a second, over PostgreSQL's | 0.5.0 | 0.6.0 |
|---|---|---|
| 1 client | 0.65, 0.77 | 0.81, 0.70 |
| 16 | 0.90, 0.91 | 0.93, 0.97 |
| 128 | 0.93, 0.87 | **0.67, 0.60** |

## The first comparison with 0.5.0

Until the last day, we had timed each part of this release by itself, mostly on a busy machine. Then commit 0b295b3d and 0.5.0 ran in turn on a quiet one, with the same fleets and the seed 90411 for the bad hour. **The new code was worse at the main job.**

| | 0.5.0 | 0b295b3d |
|---|---|---|
| 60 nodes in calm: excess at p99, ms | 8.8, 7.8, 7.9 | 19.7, 12.4, 19.6 |
| After 5% are killed | 8.5, 8.0, 7.2 | 41, 13, 19 |
| CPU for a row, µs | 49, 48, 52 | 56, 56, 57 |
| Six nodes: small writes' p99 in a burst, ms | 137, 603, 141 | 265, 411, 607 |
| As a relay dies in one | 147, 141, 172 | 2,152, 482, 180 |
| Beside a retry loop | 149, 169, 158 | 2,783, 147, 157 |
| Beside an update of 1M rows | 188, 230, 254 | 219, 189, 241 |
| Seconds that the machine waited for its host | 37, 2, 1 | 45, 11, 7 |

We should have made this run after each step of the new write path. It left an hour to act on what it showed.

### Where calm's CPU went

We expected one cause, such as a thread too many. There is none. Ten nodes on eight cores took 50.1, 53.6 and 55.6 µs for a row with 0.5.0, and 57.2, 58.4 and 57.7 with the new code. Both woke their threads equally often. The writer took about 2 µs more and the engine 2, and no function accounted for half a microsecond of that, once renamed ones were paired. A batch in calm has about nine rows, and each of the new layers adds a little to every batch and every datagram.

Excess at p99 was the same there, at 5.4 to 6.2 ms against 5.7 to 6.4. So the higher excess on 60 nodes probably comes from filling the machine: they need 20 of its 32 cores, besides the driver. We did not prove that.

## The parts, at earlier commits

### Followers

These are the ranges of three runs of `cargo bench --bench followers -- --seconds 6` on a quiet machine, with 4M rows, 6,000 row changes a second and TLS. The upstream has four cores.

| Measure | Figure |
|---|---|
| A [follower's](../docs/operating/followers.md) first copy | 415 MB in 15 to 19 s |
| Its stream | 272 kB a second |
| The lag that it adds at p99: alone; as one of 1,000 | 3.6 to 5.5 ms; 11 to 16 ms |
| An upstream with 1,000 followers | 2.7 to 2.9 cores. Its own lag at p99 rises from 6 or 7 ms to between 14 and 39 |
| Those return at once | In 2.0 to 2.3 s, with a p99 of 113 to 159 ms on the upstream |
| After its upstream restarts, with 1,000 rows changed | Current in 2.8 to 3.9 s, with 1 MB |

### Linearizable tables

These are single runs of `cargo bench --bench claims -- --etcd PATH`, and of the same with `--far`. They used a build without LTO and etcd 3.4.23, on eight cores of a busy machine. The three nodes synced to a disk, and the seven kept their files in memory.

| Measure | Three nodes, no delay | etcd there | Seven regions |
|---|---|---|---|
| A lone claim, at the median | **2.5 ms** | 1.4 ms | 152 ms. etcd took 321, led from Singapore |
| Claims a second, from 600 or 4,000 clients | 15,600 | 7,800 | 10,000, with a p99 of 1.4 s |
| Compare-and-sets a second | 28,300 | 7,400 | 21,300 |
| Increments of one row a second | 9,800 | 190 | 2,500 |
| Plain writes' p99 lag, alone and beside 1,000 claims a second | **2.3 and 3.3 ms,** with files in memory | | 126 ms, and 126 to 136 |
| Pause after a leader's crash | 2.0 to 2.7 s | | **2.2 to 4.3 s** |

The last two rows are from slightly earlier commits. [The journal](linearizable.md#beside-etcd) gives the cause of each miss.

### Crowds

These come from `cargo bench --bench stalls`, on three or four cores of a shared machine, and without link-time optimisation. The first three are single runs.

| Measure | Figure |
|---|---|
| A peer's p99 lag while 9,800 strict writes wait | 55 ms, against 53 with none |
| An edit of 5,000 rows has reached 9,700 small subscriptions | 0.13 s, or 0.3 to 0.5 s on a busy machine |
| Their node's memory | 237 MB |
| CPU for a small write beside 1,980 tables, against 10 | Up to 1.35 times |
| A `CREATE TABLE` beside them | 0.5 s |

### DNS and templates

These are the ranges of two runs of `cargo bench --bench discovery -- RECORDS TEMPLATE_ROWS`, on four cores of a quiet machine. Times count from a write's acknowledgement on the same node.

| Measure | 1,000 records | 1,000,000 records |
|---|---|---|
| [DNS](../docs/using/dns.md) answers a second, from its one thread | 131,000 to 145,000 | 102,000 to 117,000 |
| An answer shows a write, at p99 | 0.5 ms | 0.5 to 0.9 ms |
| The node's memory | 11 MB | 170 to 200 MB |

A [template](../docs/using/templates.md) of 100 rows shows a write in 4 ms at p99. One of 5,000 rows takes 23 to 24 ms.

### Rows a second

These are of commit 3c6d328c, on an idle 32-core EPYC with 4M rows in memory, in runs of 7 s by `experiments/rate/run`. The targets ask for 30 s on a disk, at a p99 lag of 250 ms. [The journal](real-rates.md#against-050) has each run.

| Rows | Cores | Target | Highest run within 250 ms | Most taken | Most that 0.5.0 took |
|---|---|---|---|---|---|
| Peers' | 4 | 300,000 | **None, from 160,000 up** | 211,000 | 132,000 |
| Half of each | 4 | 200,000 | **120,000** | 142,000 | 119,000 |
| The node's own | 2 | 75,000 | **None, from 58,000 up** | 68,000 | 76,000 |
| | 4 | 140,000 | **None, from 85,000 up** | 100,000 | 95,000 |
| | 8 | 250,000 | **120,000** | 123,000 | 91,000 |
