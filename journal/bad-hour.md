# A benchmark of the bad hour

**In short.** The benchmark measured calm traffic, and so hid lags of over 10 s. We added a scenario that plays one kind of trouble after another, and times small writes and reads through each.

## The problem

The benchmark had one narrow schema, and mostly measured calm. Its figures were good, while separate
tests on other tables saw small writes lag by 11 to 19 s. Its driver also filled two cores at
50,000 rows a second, and staging a gap of 65M changes took 20 minutes for each run.

## The choices

- **Tables drawn from a seed,** and not a second fixed schema, which would have been tuned to in turn.
  A row's values follow from its write's time, so answers can be checked with no model of the database.
- **One kind of trouble at a time.** A phase ends when the fleet has converged, so none is charged
  for the one before it.
- **Needed waits are reported apart.** A write behind its own origin's large transaction would
  otherwise be the whole p99 on nine nodes.
- **One driver for any version** (`--binary`), so that a quicker driver cannot pass for quicker nodes.
- **Stopped fleets are kept and copied** (`--keep`), so a load or a gap is written once.

Two things misled us. Each growth of the driver's file table stopped all of its threads, which made it
60 to 170 ms late at the start of a burst. And Linux caches a file that was copied in large writes in
large units, and then writes a whole unit for each changed page. So kept fleets are copied page by page.

## Figures of f4bda11, and of 499d6b5 after its bug fixes

```sh
meshrow bench targets --short --binary PROGRAM -- --seed 7101
```

499d6b5's driver ran both, alternately, on an idle virtual machine with 32 AMD EPYC cores and one disk.
The short form took 301 and 303 s, just over the five minutes that it was meant to. Rows with three
figures were repeated with the seeds 7102 and 7103. Every run passed its checks, those on 60 nodes too.

**The short form has 20,000 to 200,000 rows, runs for 1 to 6 s, and changes 50,000 rows in a large
statement.** So its figures compare versions, and do not say whether a target is met. The full form was
not run.

| Row | f4bda11 | 499d6b5 |
|---|---|---|
| `bad-hour.lag`, ms | 892 | 1,008 |
| `calm.p50`, ms | 11.5, 12.7, 13.9 | 11.5, 12.9, 12.6 |
| `calm.p99`, ms | 21, 26, 29 | 25, 25, 24 |
| `calm.loss`, ms | 21 | 23 |
| `calm.kill`, ms | 23, 25, 22 | 21, 27, 29 |
| `rate.burst`, ms | 2,007, 2,601, 2,400 | 2,766, 2,890, 2,645 |
| `rate.highest`, rows/s | 53,900 | 50,800 |
| `rate.wide`, rows/s | 14,700 | 15,300 |
| `rate.origin`, rows/s | 43,300 | 38,800 |
| `rate.own-cpu`, µs | 68, 69, 70 | 68, 64, 69 |
| `rate.peer-cpu`, µs | 45, 52, 58 | 46, 57, 47 |
| `rate.flat-cpu`, µs | 11.7, 11.9, 12.5 | 12.5, 11.4, 11.8 |
| `rate.pg-one`; `rate.pg-many`, × | 0.66; 0.74 | 0.59; 0.80 |
| `rate.load`, s | 3.6 | 4.0 |
| `large.ack`; `large.lag`, ms | 355; 175 | 463; 260 |
| `large.sqlite`, × | 27 | 32 |
| `reads.p99`; `reads.longest`, ms | 19; 63 | 54; 111 |
| `reads.cpu`, µs | 90, 92, 90 | 108, 89, 95 |
| `catch-up.behind`; `.region`; `.split`; `.fifty`, s | 1.7; 5.3; 2.5; 1.9 | 1.2; 5.3; 1.7; 2.9 |
| `catch-up.healthy`, ms | 147 | 117 |
| `keep.bytes` | 56, 51, 70 | 56, 68, 70 |
| `keep.disk`, bytes | 1,948, 2,132, 2,323 | 1,981, 2,313, 1,974 |
| `keep.memory`, MB | 108, 101, 104 | 111, 102, 104 |
| `keep.restart`, s | 0.59 | 0.67 |

The fixes cost no CPU that three runs can show. The burst's lag was worse in all three pairs, by 10 to 38%.
That lag is a backlog, so it stands for 5 to 13% less capacity at the busiest origin.

The 60 nodes kept their shared disk 100% busy, so the `calm` rows measure that disk. A short search has two
tries, so a highest rate is a lower bound. Not run: the slow disk, two halves, and a join at 50M rows.

## Figures of 2bedd4a

0.3.0 and 2bedd4a took three turns each, alternately, on a virtual machine with 32 AMD EPYC cores and one disk. Both were release builds, and 2bedd4a's driver ran both.
A turn is these five commands, with one of the seeds 58371 to 58373. Each program loaded its rows once, with seed 58370. Every run that finished passed its checks.

```sh
F="--nodes 6 --regions 3 --rows 1M --keep keep --binary PROGRAM --digests --settle 100 --seed 58371"
meshrow bench bad-hour $F --node-cores 2,3,2 --large-rows 250k --gap 200k --phase-secs 4 \
  --beside-sqlite --observe fra,iad,sin --read-nodes 1 --read-rate 20k
meshrow bench $F --node-cores 2 --write-on n0,n1 --read-rate 0 --sample-every 0 --duration 6 --warmup 1
meshrow bench $F --node-cores 2 --write-on n0 --rate 20k --read-rate 0 --sample-every 0 --duration 4 --warmup 1
meshrow bench $F --node-cores 2 --rate 0 --read-nodes 1 --read-rate 20k --duration 3 --warmup 1
meshrow bench $F --node-cores 2 --burst 0:30:100k --duration 30 --warmup 1 --read-rate 100
```

**The host was not quiet.** Only the third pair had little CPU held back on both sides. We know that amount only for a whole turn, so we can only infer that the host caused 2bedd4a's
slow first run at 100,000 rows a second, and its slow second bad hour. The second turn of 0.3.0 reached our limit of 260 s during its last run. Leave that turn out of any comparison, since it would flatter the new code. Nothing was run again.

Times are in ms unless they have a unit. This is the bad hour:

| | 0.3.0: 1 | 2 | 3 | 2bedd4a: 1 | 2 | 3 |
|---|---|---|---|---|---|---|
| CPU that the host held back in the whole turn, s | 0.7 | 608 | 8.3 | 380 | 74 | 0.9 |
| Most memory, MB | 286 | 441 | 284 | 160 | 170 | 164 |
| Calm: excess, p50 | 4.5 | 7.9 | 4.9 | 3.7 | 4.7 | 3.9 |
| Calm: excess, p99 | 15.8 | 77.4 | 22.5 | 7.2 | 14.4 | 8.0 |
| Backfill against SQLite, × | 16.3 | 23.4 | 22.1 | 10.4 | 7.0 | 9.8 |
| Delete against SQLite, × | 11.1 | 19.3 | 10.9 | 4.2 | 4.8 | 4.3 |
| Calm: p99 lag | 122 | 139 | 119 | 118 | 121 | 118 |
| Calm: longest acknowledgement | 19.4 | 113 | 28.9 | 4.9 | 18.4 | 7.3 |
| Calm: longest excess | 30.3 | 116 | 53.1 | 38.7 | 32.5 | 13 |
| Calm: reads' p99 | 3.7 | 573 | 10.6 | 1.1 | 7.7 | 1.2 |
| Calm: longest read | 19.8 | 647 | 38.6 | 4.6 | 34.9 | 4.9 |
| Calm: copies match, s | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| Burst: p99 lag | 1,877 | 7,660 | 2,969 | 146 | 1,369 | 136 |
| Burst: longest acknowledgement | 284 | 1,631 | 895 | 84.2 | 160 | 32.6 |
| Burst: longest excess | 2,144 | 8,069 | 3,293 | 115 | 1,520 | 97.1 |
| Burst: reads' p99 | 16.5 | 909 | 50.7 | 3.2 | 101 | 2.9 |
| Burst: longest read | 52.1 | 1,230 | 139 | 12.3 | 158 | 12.8 |
| Burst: copies match, s | 2.2 | 10.7 | 3.8 | 0.3 | 1.8 | 0.3 |
| Backfill: p99 lag | 814 | 2,991 | 1,086 | 135 | 143 | 121 |
| Backfill: longest acknowledgement | 1,812 | 2,078 | 2,438 | 38.2 | 62.9 | 25.6 |
| Backfill: longest excess | 978 | 3,607 | 1,458 | 92.4 | 121 | 43.8 |
| Backfill: reads' p99 | 11.5 | 2,684 | 51.9 | 2.6 | 91.4 | 1.7 |
| Backfill: longest read | 89.7 | 2,788 | 129 | 18.2 | 168 | 18 |
| Backfill: copies match, s | 4.4 | 9.4 | 6.3 | 2.7 | 2.8 | 2.7 |
| Backfill: longest excused lag | 4,375 | 9,493 | 6,324 | 1,677 | 1,435 | 1,625 |
| Delete: p99 lag | 1,256 | 8,758 | 1,333 | 124 | 126 | 123 |
| Delete: longest acknowledgement | 2,653 | 3,524 | 3,253 | 22.2 | 46.2 | 25 |
| Delete: longest excess | 1,485 | 9,622 | 1,561 | 55.2 | 64.3 | 38.4 |
| Delete: reads' p99 | 36.2 | 7,843 | 48.1 | 3.8 | 23 | 1.5 |
| Delete: longest read | 102 | 8,066 | 106 | 16.4 | 56.7 | 7.3 |
| Delete: copies match, s | 5.5 | 15.7 | 5.3 | 2.4 | 2.3 | 2.6 |
| Delete: longest excused lag | 5,594 | 15,838 | 5,333 | 1,298 | 711 | 1,520 |
| Index: p99 lag | 682 | 7,422 | 1,987 | 119 | 200 | 123 |
| Index: longest acknowledgement | 613 | 2,568 | 1,566 | 25.7 | 156 | 17.9 |
| Index: longest excess | 706 | 8,066 | 2,132 | 29.5 | 204 | 30.5 |
| Index: reads' p99 | 7.6 | 9,820 | 41.7 | 2.5 | 89 | 1.7 |
| Index: longest read | 35 | 9,890 | 96.1 | 19.9 | 120 | 14.3 |
| Index: copies match, s | 1.8 | 5.7 | 2.7 | 1.1 | 1.3 | 1.1 |
| Index: longest excused lag | 1,735 | 7,434 | 3,148 | 523 | 503 | 546 |
| Retries: p99 lag | 182 | 6,076 | 208 | 137 | 141 | 136 |
| Retries: longest acknowledgement | 66.7 | 448 | 76.8 | 19.6 | 49.7 | 17.7 |
| Retries: longest excess | 413 | 7,225 | 358 | 36.6 | 88.3 | 32.7 |
| Retries: reads' p99 | 5.1 | 13,099 | 8.9 | 1.2 | 8.9 | 1.2 |
| Retries: longest read | 14.6 | 13,184 | 30.7 | 6.4 | 31.6 | 4.6 |
| Retries: copies match, s | 0.4 | 7.2 | 0.2 | 0.2 | 0.2 | 0.2 |
| Death: p99 lag | 2,137 | 12,484 | 1,863 | 202 | 179 | 262 |
| Death: longest acknowledgement | 439 | 1,849 | 576 | 214 | 123 | 316 |
| Death: longest excess | 2,269 | 13,159 | 2,139 | 324 | 186 | 447 |
| Death: reads' p99 | 16 | 16,164 | 26.3 | 5.3 | 49.1 | 4.4 |
| Death: longest read | 50.5 | 16,267 | 74.6 | 35 | 116 | 27.3 |
| Death: copies match, s | 2.6 | 18.4 | 1.9 | 2.5 | 2.8 | 2.3 |
| Death: longest excused lag | 4,225 | 12,840 | 4,140 | 4,509 | 4,786 | 4,248 |
| Split: p99 lag | 3,284 | 14,511 | 10,592 | 4,625 | 3,353 | 3,295 |
| Split: longest acknowledgement | 409 | 2,086 | 635 | 104 | 108 | 124 |
| Split: longest excess | 3,698 | 14,974 | 10,894 | 5,054 | 3,968 | 3,731 |
| Split: reads' p99 | 14.7 | 16,455 | 31.5 | 4.9 | 6.4 | 2.4 |
| Split: longest read | 61.1 | 16,577 | 88 | 35.4 | 33 | 15.3 |
| Split: copies match, s | 3.8 | 14.7 | 10.8 | 5.1 | 4.1 | 3.9 |
| Split: longest excused lag | 6,210 | 18,916 | 11,059 | 7,503 | 6,229 | 6,456 |

These are the other four runs:

| | 0.3.0: 1 | 2 | 3 | 2bedd4a: 1 | 2 | 3 |
|---|---|---|---|---|---|---|
| 6,000 rows/s: the median node's CPU for a row, µs | 50.4 | 61.4 | 52.7 | 59.6 | 58.9 | 51.6 |
| The busiest node's, µs | 103 | 122 | 107 | 101 | 99.3 | 90.2 |
| Disk writes for a row, bytes | 2,723 | 2,665 | 2,740 | 2,976 | 3,058 | 2,963 |
| Bytes received for a row | 69.0 | 69.3 | 67.4 | 69.1 | 70.3 | 68.2 |
| Most memory, MB | 62 | 66 | 62 | 46 | 46 | 45 |
| p99 acknowledgement | 5.2 | 12.4 | 4.5 | 4.1 | 3.6 | 3.1 |
| 20,000 rows/s from one origin: its CPU for a row, µs | 68.9 | 74.1 | 62.7 | 44.0 | 47.1 | 41.1 |
| The median node's, µs | 26.8 | 30.6 | 22.2 | 21.4 | 21.1 | 19.0 |
| Disk writes for a row, bytes | 1,515 | 1,681 | 1,457 | 1,431 | 1,449 | 1,463 |
| p99 acknowledgement | 9.0 | 225 | 7.8 | 6.7 | 8.0 | 6.9 |
| 20,000 reads/s: CPU for a read, µs | 96.2 | 96.7 | 82.1 | 71.0 | 72.5 | 65.9 |
| Their p99 | 157 | 211 | 2.9 | 1.6 | 2.3 | 0.9 |
| 100,000 rows/s for 30 s: p99 lag | 29,552 |  | 24,753 | 35,727 | 4,742 | 1,627 |
| Rows taken a second | 53,209 |  | 59,246 | 46,280 | 92,815 | 97,778 |
| The median node's CPU for a row, µs | 25.6 |  | 22.7 | 19.0 | 14.8 | 14.4 |
| The busiest node's, µs | 31.3 |  | 28.1 | 27.9 | 18.6 | 18.0 |
| Disk writes for a row, bytes | 759 |  | 778 | 502 | 494 | 488 |
| Most memory, MB | 229 |  | 200 | 161 | 211 | 202 |

The benchmark named its driver as a bottleneck in 0.3.0's first burst and death, and in 2bedd4a's first two splits and third death. It did so at 100,000 rows a second in both first turns, and in 2bedd4a's third.

### What got worse

None of these has been traced.

- **Disk writes at 6,000 rows a second** were 8 to 15% above 0.3.0's, in all three pairs.
- **A death in a burst** gave a p99 lag of 179 to 262, where [41982a6](earlier-figures.md#six-nodes) gave 137 to 188 on other seeds. Reads' p99 then went from 2.1–3.3 to 4.4 or more.
  The worst lag came in the quietest turn, so the host does not explain it. Those two commits have not run alternately. Do that first.
- **A peer's row at 6,000 rows a second** took 52 to 60 µs, where 41982a6 took 43 to 52. In the quiet pair it cost the same as in 0.3.0.
- **A read** took 66 to 73 µs, where [another method](quick-reads.md#why-20000-reads-a-second-waited) gave 53 to 61. It took a fifth to a quarter less than in 0.3.0.
