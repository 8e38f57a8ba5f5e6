# Where a catch-up's seconds go

**In short.** A catch-up should take 10 s, and took 11 to 25. We laid each kind on a timeline, to find steps that wait for each other. A returning node now starts to install its snapshot while that arrives, which saved about 2 s on one machine of two. The two halves of a split fleet match no sooner, because merging keeps both cores nearly full.

## Method

Two nodes had two cores each and their files in memory, under 6,000 row changes a second. The builds had no LTO. The machine had a load of 20 to 220, and other work took about a tenth of the nodes' cores.

- **Halves** had 4M rows and 65M changes. We removed their undo history and most of their logs, to save memory.
- **One node behind** is a stand-in, since 65M changes took too long to write. It had 6M rows and missed 3M changes, and its file of 1.25 GB is nearly as large as after three hours. We lifted `--snapshot-mbit`, so that the donor chose pages, and set the link to 800 Mbit/s.
- **A region** was not run at full size. Here it had 6M rows, made 1.1M changes and missed 4.9M.

```sh
meshrow bench halves --nodes 2 --regions 2 --rows 4M --gap 65M --keep DIR --node-cores 2 --back-at 4 --duration 36 --digests --no-strict
```

## The timelines

These are seconds, from one run each. The limits are computed from the links and from profiles.

| Step | One node behind | A region | Halves | Limit |
|---|---|---|---|---|
| Start, or notice the heal, and ask | 0.5 | 0.5 | 0.3 | A few round trips |
| Get an offer | 0.8, in which the donor reads its whole file | 0.2 | 0.1 | One round trip |
| Fetch, and merge meanwhile | 8.9 | 4.8 | 12.4 | By the links: 5.2, 0.5 and 3.8 |
| The rest of the merge | 0.7 | 2.3 | 8.3 | |
| Writes that came meanwhile | 0 | 0.8 | 2.4 | |
| Copy pages into the WAL | 2.3 | 1.3 | 1.7 | Could overlap |
| Show it | 0.3 | 0.1 | 0.1 | |
| All | 13.7 | 9.9 | 25.3 | |

Little of this is waiting. A half spends 8 CPU-seconds reading its changes out, 6.5 judging the other half's and 13 writing them. Live work leaves 1.4 cores, so the limit for this code is 20 s.

No step of that work is large. The largest, as shares of an offline merge, are editing rows (17%), reading rows out (12%), indexes (12%), scanning versions on the donor (10%) and on the receiver (7%), and asking whether a row exists (8%).

## What changed

| Change | Gain by itself |
|---|---|
| A starting node writes an image's pages into its WAL as they arrive | The install after the last chunk fell from 3.1, 3.0 and 3.5 s to 1.2, 1.2 and 1.4. That node needs 25 MB more memory |
| A merge forks its file before it reads the first chunks, which come slowly | The fork's 0.55 s overlaps that wait; one run |
| The two threads of a merge no longer read pages under one lock, and a fork's table of pages is smaller | On four cores the merge fell from 13 s to 10.5. That is one run, which also had the first losing design below |
| The checkpoint after an install keeps less for each page | Peak memory came at that checkpoint. See the table below |
| Pages are compared by their checksums first, and two comparisons of keys are cheaper | Not timed alone |

Only a starting node writes early, because no checkpoint or other large work can run meanwhile. A region would gain little anyway, since we expect its own changes to rewrite most of the tables' pages.

## Old against new

Old is 1135f295, and new is f3669675 less a few commits of other work. They ran in turn.

| | Old | New |
|---|---|---|
| One node behind, s | 12.1; 11.1; 15.1 | 9.6; 9.5; 12.9 |
| Halves, s | 24.5; **33.7**; 24.4 | 23.7; 22.4; **36.8** |
| Halves: most memory, MB | 219; 314; 310 | 228; 218; 238 |
| Halves: acknowledgement at p99, ms | 98; 16; 374 | 184; 262; 21 |

So halves took over 30 s once with each program. Writes had not paused, but on slow cores the promise has no slack. `known_issue_that_starved_halves_which_both_wrote_for_hours_take_over_30_s_to_match` shows that in simulated time, from the measured speed of a merge.

We also ran both in turn on a second machine, with new seeds and fleets of four nodes, three fleets at once. Its host withheld a third to a half of the CPU, and **no gain showed**.

| | Old | New |
|---|---|---|
| One node behind, 4M rows, by pages, s | 13.1; 13.8; 10.9 | 16.2; 12.7; 10.8 |
| A region on drawn tables, 1M rows and 6M changes, s | 18.3; 19.0; 17.1 | 20.2; 17.4; 16.1 |
| Its healthy nodes' p99 excess, ms | 2,391; 2,092; 800 | **5,090; 3,181; 1,471** |
| Halves, 1M rows and 16M changes, s | 8.7; 9.9; 7.5 | 12.3; 9.1; 7.9 |
| Their acknowledgement at p99, ms | 1,036; 1,143; 271 | **2,023; 1,099; 1,732** |

The longer waits are not traced. Many are close to the throttle's longest wait of 2 s, and the throttle also changed between these commits. Two nodes never throttle each other, so the first table cannot show that.

## What lost

Both are in [`two-threads.patch`](../experiments/snapshots/README.md).

| Design | Result |
|---|---|
| Move a merge's second thread off the first one's core | Together they got 97 to 105% of a core, against 96% without. We had taken the rest for idle, but other programs had most of it |
| Copy pages into the WAL on one thread, while another applies the writes that came meanwhile | Those steps took 5.0 to 6.0 s on two cores, against 4.1 to 4.6. On four they took 3.0 against 3.7, partly since fewer writes had come |

Neither was timed on a quiet machine, where both might gain.

## What to try next

1. Time the second table on a quiet machine, and log when the throttle acts. [One cause](bugs/merging_side_throttles_the_other.md) of needless throttling is fixed.
2. The side that installs last finds seconds of the other's writes waiting, beside a checkpoint that takes most of a core. By reading, they depend on its own latest writes, which the draft has but its sequel does not know of.
3. A donor needs 6 CPU-seconds to pack 1.25 GB, which is longer than the link takes. It also reads the whole file before its offer.
4. Ten seconds for halves needs under half the CPU. Trimming steps will not give that.
