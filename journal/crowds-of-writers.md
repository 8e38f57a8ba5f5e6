# Short batches for a crowd of writers

**In short.** One-row writes from 128 clients were a fifth slower in 0.6.0 than in 0.5.0, at about the same CPU. The cause was the [publisher](publisher.md): the writer handed each batch over and then waited for it, so it paid two wake-ups and overlapped nothing. While 25,000 writes a second come, batches are now a quarter as long and do overlap their syncs. That took 128 clients from 45,000–48,000 writes a second to 49,000–67,000, or 23% more at the median. In shorter runs, 0.5.0 made 48,000–57,000.

## The trace

One node of three had its files on a disk, and took `pgbench`'s prepared updates of 100,000 rows. Release builds took turns on 32 AMD EPYC cores that ran nothing else, in three rounds. Each round has a run of 1 s and one of 2 s with 128 clients, and runs of 1 s with 16 and 48. The switches were in one build of 4b7fa9ef. Results were not checked.

| Thousands of writes a second | 16 clients | 48 | 128, for 1 s | 128, for 2 s |
|---|---|---|---|---|
| 0.5.0 | 17.6, 16.3, 18.3 | 33.8, 34.8, 41.0 | 54.5, 48.3, 51.1 | 49.3, 47.9, 56.6 |
| 0.6.0 | 18.6, 18.1, 17.4 | 30.3, 31.2, 39.7 | 44.6, 39.8, 43.3 | 42.5, 38.4, 47.8 |
| 4b7fa9ef | 16.4, 18.6, 17.4 | 28.9, 31.9, 37.3 | 39.9, 40.9, 40.4 | 40.7, 38.6, 47.7 |
| Never hand over | 18.1, 18.9, 18.0 | 30.9, 33.7, 39.1 | 45.4, 47.2, 46.1 | 44.1, 44.8, 51.0 |
| No gathering | 19.4, 18.5, 17.1 | 31.5, 32.0, 37.3 | 40.1, 37.5, 42.6 | 38.6, 38.6, 44.1 |
| That, and no least stride | 18.7, 18.5, 17.9 | 31.4, 32.2, 35.7 | 38.8, 39.3, 43.4 | 39.6, 41.2, 46.1 |
| **Those, batches of 0.5 ms, and a hand-over after 0.2** | 17.1, 15.3, 17.1 | 31.2, 34.7, 34.9 | **48.3, 46.3, 52.5** | **53.0, 53.1, 61.8** |
| No gathering, and clients' threads evaluate | 19.7, 17.8, 19.0 | 25.7, 28.7, 30.3 | 38.5, 37.1, 44.1 | 39.8, 43.2, 48.0 |
| That, no least stride, and a hand-over after 0.2 ms | 19.7, 15.4, 17.0 | 34.0, 37.5, 37.5 | 51.2, 48.8, 55.6 | 51.2, 57.3, 62.3 |

With 128 clients the writer takes 14 to 18 µs for a write in all three versions, and the publisher adds 3. So the writer was idle for a third of the time. Clients that wait for their replies end up in one batch of 2 ms, and have nothing to send until it is synced.

The fixes after 0.6.0 had [seemed to cost 15%](cost-of-the-fixes.md#one-row-writes). Here they cost 3% at the median of six pairs, which is within the noise.

## What was chosen

The schedule finds a *crowd* when 250 writes have run in 10 ms. A batch then ends after 0.5 ms, and is always handed over. The next begins at once, unless four wait for their syncs. Batches still grow while the writer stays behind or its syncs are slow. [Timed by itself](gains-at-the-limits.md#one-row-writes), this rule gains 23% with 128 clients. With 1, 16 and 512, the changes of −2%, +2% and −4% are within the noise.

| Option | Verdict |
|---|---|
| Those settings always | 16 clients gain nothing, and their publisher takes 8 to 13 µs a write. Short batches would also [fill its places](storm.md#who-lags) early in a slow sync |
| Never hand over | It takes back only half, and storms need the publisher |
| Evaluate on clients' threads too | Up to 8% more with 128 clients, for 5 to 10 µs more of CPU in all. The gain is within the noise |

**Cost.** The publisher takes 6 µs for a write in place of 3, and clients' threads about 4 more.

**Wrong guesses.** We suspected that gathering mistook these clients for a stream, and that the least stride alone was at fault. [An earlier patch](real-rates.md#clients-that-take-turns) overlapped syncs and gained nothing, perhaps because it did not cut the batch.

**What stands in the way.** At 15 µs a write, one writer can make 66,000 a second, which is PostgreSQL's rate. With 512 clients it has made 79,000. Its profile is flat: recording and editing the row take 30%, running the statement 20%, and ending the batch 12%. The 30% includes 14% for finding the insert of a row that a large statement loaded.

## A receiver in calm

We also looked for a large part to cut in a node that only receives. This is one profile of 6 s of b39e2fe5, at 6,000 rows a second and a bulk edit, with 100,000 rows in memory. The machine was very busy, so batches were longer than in calm, and there was no disk to sync.

| Part | Share of 45 µs a row |
|---|---|
| Merging rows | 28% |
| The rest of the writer, and the publisher: the log, pages, the commit and sleeping | 31% |
| The engine, of which the protocol is a quarter | 24% |
| Checkpoints | 7% |
| The audit and the scrub, soon after the load | 7% |

A commit makes about ten system calls on the writer. Those that only look, such as for a removed log or a clone's mark, take about 2% in all, and each guards against a loss. So nothing was cut. What remains is the number of commits, which [the tick](three-planes.md#what-each-part-gains) trades against lag.
