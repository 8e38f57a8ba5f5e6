# The baseline, and how we measure

Later versions are measured against the tag `baseline`, commit `dc5ddccf1eb964e6f6be8e7c2610c9cb1f979e44`: the first whole
Meshrow, with no tuning. Every run below passed all of `meshrow bench`'s checks and had its own seed. Each cell lists three
runs. The links are the stand-in fleet's modelled delays on loopback.

## First figures

Release build, on a 32-core AMD EPYC virtual machine with one disk and no other work. Flags:
`--duration 15 --bulk-at 7`, at the default 6,000 rows/s and 1,000 reads/s on each observed node. The extra bulk edit
lifts the offered rate to about 6,380. The first two runs of each 30-node column lost some CPU to the machine's host.

| | `--nodes 30 --regions 10`, one disk | The same, in memory (tmpfs) | `--nodes 3 --rows 4M --observers 1`, one disk |
|---|---|---|---|
| Seeds | 3069100531, 4110224726, 2319332759 | 257153762, 3963166690, 718752194 | 1198603715, 2021517888, 4072914974 |
| Rows/s achieved | 4,046, 3,615, 5,756 | 6,302, 6,328, 6,297 | 6,312, 6,311, 6,275 |
| Lag p50, ms | 2,933, 765, 366 | 110, 131, 130 | 115, 117, 119 |
| **Lag p99, ms** | 9,779, 15,370, 7,403 | 333, 284, 261 | 218, 341, 251 |
| Floor p99, ms | 133, 133, 133 | 133, 133, 122 | 112, 112, 112 |
| Worst node's p99, ms | 10,120, 17,140, 8,489 | 351, 298, 313 | one observer |
| Lag maximum, ms | 10,430, 17,540, 8,788 | 452, 371, 406 | 289, 488, 449 |
| Acknowledgement p99, ms | 9,291, 12,740, 3,897 | 6.4, 7.8, 5.8 | 71, 69, 49 |
| Strict p99, ms | 3,923, 10,840, 3,810 | 100, 96, 43 | 313, 364, 359 (no peer in the region) |
| Read p99, ms | 24, 9.7, 5.6 | 4.3, 5.0, 3.7 | 2.7, 2.9, 3.2 |
| Driver's lateness p99, ms | 8.9, 4.5, 3.3 | 2.1, 2.6, 1.6 | 1.3, 1.4, 1.5 |
| CPU for a row change, µs (median node) | 104, 83, 74 | 67, 70, 66 | 102, 103, 104 |
| Bytes received for a row change (median node) | 248, 231, 237 | 235, 189, 189 | 74, 70, 72 |
| The same, worst node | 814, 778, 692 | 623, 745, 959 | 75, 74, 74 |
| Disk writes for a row change, KB | 7.8, 6.7, 7.1 | | 20, 20, 19 |
| Memory, MB (worst node) | 80, 81, 78 | 77, 81, 82 | 119, 90, 88 |
| Data file, MB | 32 (100k rows) | 32 | 1,241 |

The three 4M runs share one load, which took **299 s** against a target of 60. One run each: a single node answered
111,000 point reads a second on 32 connections (p99 0.86 ms), and three nodes in memory that were offered 60,000 rows/s
took 40,000 at 34 µs each. The driver may have set that last limit (see the wrong guesses).

What they say:

- **Disk writes come first.** Thirty nodes at 7 KB a row ask one disk for 1.3 GB/s, and the same fleet in memory keeps up.
  At 4M rows a row change costs 20 KB, thirteen times the target of 1.5 KB.
- **A commit costs more than its rows.** A row change takes 170 µs at 1,000 rows/s on disk, 67 µs at 6,000 in memory and
  34 µs at 40,000, as batches grow. The target is 25 µs at 6,000.
- **Random fanout misses both network targets** even at 30 nodes: p99 is 140 to 200 ms above the floor, against 50, and a
  node receives over twice the 90 bytes allowed. Three nodes get about one copy of each change, at 72 bytes.

## Corrosion on the same driver

Three nodes on loopback with no added delay (Meshrow: one region, 0.25 ms), on disk, with
`--rows 100k --rate 1000 --duration 20 --observers 1`, run alternately. The machine had the same size but was shared, at a
load average of 18 to 71, so the tails are rough. Corrosion is `0d0dd7a6` with default settings and plaintext peers. It was
built against the published quinn in place of its fork, so it ranks peers by smoothed and not by least round-trip time.
Meshrow is `3c5903d`, two small commits before the tag; it encrypts, syncs before it acknowledges, and has strict writes.

| | Corrosion | Meshrow |
|---|---|---|
| CPU for a row change, µs (the cheaper unobserved node) | 546, 566, 623 | 171, 168, 170 |
| Lag p50, ms | 19, 21, 19 | 6.6, 7.0, 6.3 |
| Lag p99, ms | 54, 144, 66 | 36, 24, 19 |
| Acknowledgement p99, ms | 22, 34, 25 | 13, 13, 12 |
| Read p50, ms | 1.0, 1.4, 1.2 | 0.45, 0.42, 0.44 |
| Read p99, ms | 2.7, 15, 3.1 | 5.2, 4.2, 4.1 |
| Disk writes for a row change, KB | 30, 30, 29 | 27, 26, 27 |
| Memory, MB | 312, 352, 331 | 53, 52, 54 |
| Data file, MB | 113, 116, 115 | 31, 31, 31 |
| 100k rows loaded on every node, s | 39, 45, 46 | 2.7, 2.5, 2.7 |

That is 0.3 of its CPU, where the target is a fifteenth. We did not measure its highest rate, its point reads or its bytes
between peers.

## How to see a write arrive

These three were compared by reasoning, and only the last was built.

| Option | Trouble |
|---|---|
| Poll one of the write's own rows | The hottest service gets 7% of the draws, so its rows are overwritten within milliseconds, also from nearer nodes. A write can look early, or never be seen |
| Sample only writes with a cold row | The busy nodes write almost only hot rows, so the sample would leave out half the traffic, and the half most likely to queue |
| Add one marker row to a sampled transaction | 0.8% more row changes, and it trusts that transactions apply whole, which the reads check separately |

Open-loop deploys had a like problem. A client that remembers service ids must hold a report back until the deploy before
it is acknowledged, and on hot keys that wait would be counted as our lag. So statements find the service through its route.
It costs the origin one more lookup for each statement, and makes every write's row count and every read's size the same in
any order, which is what the checks rest on. Mock fleets that lose, withhold and tear writes show that the checks fire
(`testing/bench/tests/checks.rs`).

## Wrong guesses

- That 64 requests in flight on a node were plenty. At 60,000 rows/s a busy node makes 300 strict writes a second, and at
  237 ms each they need over 70. The driver now allows 512. The tag's driver has 64, so at high rates or on a stalling disk,
  start the tag's fleet and drive it with the current `meshrow bench --dir`.
- That loading 4M rows would take about as long as in plain SQLite. The keys arrive in random order, and the first attempt
  was stopped at 2.6M rows after 180 s.
- That a bulk edit at a set time always happens. It was skipped when its node had been killed, so the 30-node test could
  fail by chance. It now moves to a live node.

## Appendix: the rules in detail

The manual gives the ordinary case. These are the exact rules and limits, as of commit 93108e8.

### Checks

| Check | Passes when |
|---|---|
| `writes` | Every write to a live node was committed and changed the number of rows that it should |
| `reads` | Every read on a live node got a plausible answer of the right size. Part of a deploy gives a wrong size |
| `settled` | A last write from each node reached every node within `--settle` |
| `arrived` | Every committed write in the sample reached every observed node |
| `identical` | Every node returns the same bytes for a scan of each table (Meshrow: without `ORDER BY`) |
| `accounted` | Row counts are right, sampled writes are all there, and every cell written holds the value of a write that no committed write certainly followed |
| `indexed` | On every node, each index has as many entries as it should, and finds every row that the run wrote |
| `whole` | In the bad hour, no read showed part of a large statement, or took it back |
| `large` | Each large statement changed all of its rows and no others, on every node |
| `merged` | After a reunion, a sample of rows keeps what each side wrote while they were apart |

A write certainly follows one that was acknowledged before it was due on the same node. On Meshrow it also follows one
acknowledged a second earlier on any node, so the nodes' clocks must agree that closely. A lost write whose cells were
all overwritten is noticed only if it was sampled; `--sample-every 1` samples all.

### What is modelled

The sender holds encrypted bytes back until they would have arrived, then writes them to the real socket. Live frames between regions are the exception: they are written at once, and the receiver holds them for the delay, counted from when its kernel got them. So every node needs the links file.

| | Model |
|---|---|
| Delay | 0.25 ms one way inside a region, and 1 ms + great-circle km / 140 between regions. Never early, and in order on a connection. A new connection takes two round trips |
| Datagrams | Really lost, and overtaken under jitter. A cut loses them at once, and so does a cap whose queue is 200 ms long |
| Loss | As TCP's user feels it: no bytes vanish, and the stream stalls for two round trips (at least 10 ms), twice as long for each repeated loss. TCP's slowing down after a loss is not modelled, so bulk transfers on lossy links are too fast |
| Caps | Shared by all of a node's connections. Live traffic goes first, and catch-up gets what is left. Only the payload of TCP and UDP counts |
| Cuts | Silent. A cut shorter than 4 s only delays frames; a longer one times the connection out and loses them. A one-way cut lets the other direction's frames through, which a real one-way fault under TCP would not |

Live frames that are on their way between regions still arrive after a cut or a kill. Other bytes in flight are inside the sender, so killing it loses them and pausing it holds them. `kill` is a crash of the process and not a power cut: unsynced writes survive it.
