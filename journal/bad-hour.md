# A benchmark of the bad hour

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
