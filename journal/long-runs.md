# What bounds the rates, and what long runs add

**In short.** The runs of peers' rows are bound by the nodes that feed them, and not by the one that is measured. Runs of 7 s had also hidden a cost: past a million rows, versions overflow their queue, and an own update then searched every run. That search now takes 5% of the writer in place of 12. **It gave no gain in rate that we could show,** and two cores still take fewer own rows than in 0.5.0: 1 to 12% here, and 1 to 4% in the release's two runs.

Figures of "the EPYC" are from an idle machine of 32 cores, with LTO. Profiles are from a busy Xeon, without LTO, one run each.

## The feeders are the limit

Four feeders of six cores each made a quarter of the rows, and the measured node had four cores. All had 4M rows in memory, on the EPYC. Each line is one run of 6 s, after 8 s of warming up.

| Offered | Pace | Taken | p99 lag, ms | p99 acknowledgement | A feeder's writer is busy | The measured one |
|---|---|---|---|---|---|---|
| 160k | On | 156k | 483 | 406 | 89% | 55% |
| | Off | 163k | 295 | 186 | 93% | 54% |
| 200k | On | 189k | 1,136 | 1,114 | 95% | 62% |
| | Off | 200k | 458 | 284 | 93% | 62% |
| 240k | On | 186k | 4,444 | 4,323 | 96% | 63% |
| | Off | 197k | 4,111 | 3,914 | 96% | 63% |

- **Nearly all of the lag is a wait at the origin.** A feeder applies the other feeders' rows too. At 200,000 that is 150,000 at 3.3 µs, and 50,000 of its own at about 9: its whole writer. More feeders do not fit on 32 cores, and no number of them would leave a feeder less work than the measured node has. The release's runs reached 229,000 for 4 s, with feeders 97% busy. So this benchmark cannot show 300,000. That needs origins that store nothing, or a fleet of many machines.
- **The fall to 131,000 did not recur.** The transport [no longer takes a sound path for lossy](real-rates.md#the-stalls-that-remain), which may be why. We did not run the old transport again.
- **[The pace](fair-by-cost.md) costs up to 6% of the rate, and adds 200 to 700 ms near the limit.** Peers that are 93% busy are often over 50 ms late, so it throttles. We left it as it is, since it is what protects small writes in a burst.

## Versions overflow in any long run

The queue of recent versions holds about a million changes, and pruning takes 12 s or more. So above 80,000 rows a second the queue spills into sorted runs all the time. We profiled that state at 30,000 a second, with a queue of 10 MB.

| Share of the origin's writer | Before | After | Change |
|---|---|---|---|
| Searching the runs | 12.0% | 5.2% | An update needs only its row's insert. It took all of the key's versions, and a hot key is in every run. Each run now has a second filter, of the keys that have an insert or delete, and the search ends at the first. New runs also fill their filters as they are written, so one that is being joined has them too |
| Pruning the queue | 5.4% | Under 0.9% | Each entry was looked up, to free its slot. A chunk now keeps its counts, and its slots are swept out a shard at a time. The two are not alike: "before" is from a short run that also pruned its load's versions, and "after" from one in which most entries spilled |
| Keeping old values | About 1.8% | 1.3% | One append for a row, and not one for each cell |
| Planning | 2.0% | 1.6% | The statements, which another core made, are fetched together |

The last two are within a profile's noise. The two filters take 1.3 bytes a key, where one took 1.

**Pruning could not catch up either.** A step dropped one chunk of a busy writer's, and each batch adds one. A step now drops 16,000 entries. We read this in the code, and did not measure it.

## Own rows on two cores

Two fleets ran side by side on the EPYC, in memory, offered 90,000 rows a second. Figures are thousands a second, taken from 14 to 18 s. The same program differs by a third between turns, so compare only within a pair.

| Pair | Three turns | The writer's µs for a row |
|---|---|---|
| 0.5.0; these changes | 70, 95, 81; 68, 94, 71 | 13.9, 10.2, 11.7; 13.8, 10.0, 13.7 |
| 0.5.0; evaluation on clients' threads | 76, 78, 77; 62, 49, 58 | 12.8, 12.4, 12.5; 11.5, 16.8, 13.4 |
| No publisher; every write waits and is merged in a lot | 80, 87, 80; 77, 86, 71 | 11.8, 11.0, 12.1; 12.0, 10.5, 13.6 |

**What is left of the regression is probably the publisher.** With it, the clients' thread took 9.5, 6.7 and 8.1 µs against 8.0, 5.7 and 7.9. Both share a core, and on the Xeon that thread slept 1,100 times a second in place of 300. But there, switching the publisher off gave 60, 51, 53 and 55 against 52, 50, 50 and 56. A gain of a few percent in memory would not pay for waiting on a real disk, so it stays.

The profile is flat: finding rows is a quarter of the writer, editing them a fifth, and writing pages and keeping versions about a tenth each.

## A least gap between batches lost

A writer that does not wait for its syncs begins a batch whenever peers' rows come. We guessed that those small batches made a burst worse than in 0.5.0. [The patch](../experiments/rate/stride.patch) starts them up to 6 ms apart while many rows come.

Six nodes of two cores, with 2M rows on one disk of the EPYC, took a burst of 60,000 rows a second for 8 s.

| Three runs each, ms | 0.5.0 | Without the gap | With it |
|---|---|---|---|
| Small writes' p99 lag | 158, 136, 145 | 284, 195, 216 | 311, 325, 256 |
| Their median excess | 13, 10, 12 | 24, 13, 16 | 29, 28, 28 |
| Their p99 acknowledgement | 46, 27, 30 | 38, 25, 36 | 31, 37, 28 |
| The burst's own p99 lag | 2,961, 1,286, 2,017 | 613, 465, 497 | 591, 832, 504 |

So the guess was wrong. **0.5.0 kept small writes prompt by taking the burst more slowly,** at the price of seconds for the burst's own writes. Small writes now lose their time after they have left their origin. We did not trace where.

## One error for two broken constraints

An insert into a `STRICT` table could break both a type and `NOT NULL`. SQLite names the type first only if the table has a `BEFORE` trigger, and a table got one at its first `INSERT OR IGNORE`. So the error depended on earlier statements, and the test of evaluations failed on one seed in sixty.

Such a table now gets that trigger with its others. An edit of SQLite would also have done, but those are kept for wrong answers. The test is unchanged, and passes seeds 100 to 159.

The test of lanes passed 2,512 new seeds with these changes. At 1.1 s each, we had no time for 10,000.

## A large statement

An update of 500,000 rows took 8.0 times bare SQLite's time to reach a peer, in one run on the Xeon. Its origin spends 38% on the query and on recording the effects, and then 57% on merging them, all on one thread. Editing the rows is half of the merge, and the rest is flat. We changed nothing.

## Next

1. Feed the measured node from origins that store nothing.
2. Merge a large statement's effects while its query still runs, and in lanes. That is the only way that we see to twice SQLite's time.
3. Let the pace's target grow while no small writes are at stake.
4. Wake each clients' thread once for a batch's replies.
5. Keep a row's place from its lookup to its edit: about 3% of the writer.
6. With 128 clients, one-row writes reached 0.60 and 0.67 times PostgreSQL's rate in the release's runs, and 0.5.0's reached 0.87 and 0.93. We do not know why. Try them with evaluation off, and without the publisher.
7. HTTP and JSON still allocate for each value. Parsing is a fifth of the clients' thread, and the kernel over a quarter.
