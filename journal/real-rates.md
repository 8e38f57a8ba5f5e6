# The rates of real nodes, and second runs that wait

**In short.** On four cores a real node took up to 211,000 of its peers' rows a second, where 0.5.0 took 130,000. It takes about 100,000 of its own, against 74,000 to 95,000. **Every rate target is still missed,** two cores are a tenth slower than in 0.5.0, and lag still sometimes jumps to 2 s below those rates. [The last table](#against-050) has the figures.

## How it was measured

[`experiments/rate/run`](../experiments/rate/run) offers real nodes the edge host's workload for 6 or 7 s, on 4M rows **in memory**. It counts the rows that the first node applies, and each thread's time. The programs took turns on an idle 32-core EPYC. The same program's cost for a row differs by up to a quarter between runs there.

## Where we began

One run each, built without LTO, and offered more than they could take.

| Thousands of rows a second | 0.5.0 | a3abdb46 |
|---|---|---|
| Own rows, on 2, 4 and 8 cores | 69, 69, 52 | 54, 90, 66 |
| Half of each, on 2 and 4 | 77, 100 | 75, 111 |

| Three runs each | 0.5.0 | a3abdb46 |
|---|---|---|
| CPU for a peer's row in calm, with its observer, µs | 56, 72, 64 | 40, 56, 45 |
| p99 lag then, where the farthest feeder is about 110 ms away | 118, 123, 118 | 117, 119, 117 |
| One-row writes against PostgreSQL's: 1 client | 0.41, 0.53, 0.59 | 0.61, 0.59, 0.59 |
| 16 clients | 0.60, 0.53, 0.78 | 0.70, 0.66, 0.67 |
| 128 clients | 0.54, 0.56, 0.86 | 0.64, 0.58, 0.64 |

So the loss against PostgreSQL that [Evaluation](evaluation.md#the-result) reported is gone, and calm is no worse.

## Why evaluations fail

**They are true conflicts.** The hottest service gets 7% of the health reports and 7% of the deploys. A report finds its service through a route, and a deploy repoints that route. With 2,000 rows in flight, the four hottest services have nearly always been deployed since an evaluation's commit. By Zipf's law that outdates a fifth of the rows, and so up to half of the transactions. We computed this, and did not count reasons.

So the share cannot be lowered, and a second run must be cheap. In a profile, second runs took 58% of the writer: 28 to read and evaluate, and 24 to merge one transaction at a time.

| Option | Verdict |
|---|---|
| Evaluate again on the client's thread | It would meet the next deploy |
| Evaluate in the lanes, on the writer's own pages | About 120,000 rows a second on four cores, estimated, since clients' threads take the lanes' cores. Not built |
| Run again only the statements that failed | Effects are encoded against their neighbours, so each would be encoded again anyway. It saves about a twentieth of the writer over the next option, estimated. Not built |
| **Read through the waiting rows, reuse what the first run saw, and wait too** | Built |

## The design

- Each waiting change leaves an *image*: some cells, a whole row, or no row. A read lays a key's images over its page, newest first. A second run leaves whole rows, so a hot row's chain stays short. Past 64 images the rows are merged instead.
- Inserts are also listed under each shorter prefix of their keys, for statements that name only that.
- An evaluation keeps the short rows that it found, and the keys that it missed. A second run takes those that have not changed, and reads no page for them.
- An insert or delete must say which delete it knew of. The versions lack the waiting ones, so each such key's life is kept beside them. A transaction that inserts a row and then updates it may now wait as well.
- The schedule no longer has a queue of second runs.

Two smaller changes came with it. Clients' threads keep [signposts](signposts.md), and trust one while its page has not changed since their last review. And a lot of peers' rows is three times as long with three lanes, and five times with seven.

## The result

0b78eecd and the same with these changes, with LTO. Each turn offered a higher rate. Figures are thousands of rows a second, and **ceilings**: nearly all of these runs were overloaded.

| | Cores | Offered | Before | After | Target |
|---|---|---|---|---|---|
| Own rows | 2 | 65, 75, 90 | 64, 71, 70 | 63, 62, 69 | 75 |
| | 4 | 100, 120, 150 | 96, 98, 98 | 102, 103, 129 | 140 |
| | 8 | 120, 150, 190 | 104, 104, 112 | 119, 110, 130 | 250 |
| Half of each | 2 | 90, 105, 120 | 81, 80, 118 | 91, 93, 106 | 110 |
| | 4 | 140, 170, 210 | 97, 132, 127 | 112, 147, 149 | 200 |

Two cores run none of the new code, so their rows show the noise.

| µs for an own row, on four cores | Before | After |
|---|---|---|
| Writer | 10.3, 10.1, 9.9 | 9.2, 9.2, 7.1 |
| Clients' threads | 16.4, 18.0, 17.6 | 17.2, 17.6, 14.5 |
| Lanes | 1.4, 1.3, 1.2 | 2.3, 2.6, 1.7 |
| The whole node | 32, 33, 33 | 33, 33, 27 |

**What each gains by itself** is known only from profiles on a busy machine. Second runs that wait took the writer from 17.9 µs to 16.4, and from 15.4 to 12.6. With signposts, lookups fell from 35% of the clients' threads to 31, which about pays for keeping the rows that they saw. We had expected twice that.

**The roofline is the node's whole CPU.** At 27 to 33 µs, four cores allow 120,000 to 148,000 rows a second. Of that, HTTP and JSON take 8, evaluation 9, the writer 8, and lanes, checkpoints and the engine 6.

## What real nodes showed

**A sound link stopped pushing.** In about four runs of ten, lag went from 60 ms to 2.5 s some four seconds in, even at 20,000 rows a second, while acknowledgements stayed prompt.

1. We blamed the pace of heavy clients. But that needs two peers, and the fleet had one.
2. We blamed a lost answer in the bulk lane, whose limit is four seconds. A breakpoint there was never reached.
3. The same runs reported 200 to 400 batches missing, on a link that loses none. A link counts as losing until 32 more numbered batches have gone, and a busy origin's batches then go by TCP, without numbers. So the verdict stood, and after three seconds the origin was left to pulls. The verdict now ends 250 ms after the last loss. A unit test shows the fault, but **that has not cured all of the stalls**: see below.

**The run for peers' rows measured one feeder.** The workload gives its busiest node half of the writes, so no fleet passed twice a node's own rate: 142,000 to 172,000, with the measured node's writer 72 to 76% busy. `--write-evenly` now deals them out. A search also gives the disk to the measured node alone.

## Against 0.5.0

2011e94c and 3c6d328c, with LTO, both of those changes and the new checkpoints. The build also had the patch below, switched off. Each turn offered a higher rate for 7 s. Cells give the thousands of rows a second that were taken, and the p99 lag in ms, of which the network has 48, or 113 for peers' rows.

| | Cores | Offered | 0.5.0 | Now | Target at 250 ms |
|---|---|---|---|---|---|
| Peers' rows | 4 | 160 | 132; 3,290 | 166; 2,777 | 300 |
| | | 200 | 129; 6,415 | 211; 1,462 | |
| | | 240 | 129; 7,559 | 131; 5,414 | |
| Half of each | 4 | 120 | 105; 1,357 | 122; **214** | 200 |
| | | 145 | 106; 3,750 | 142; 807 | |
| | | 170 | 119; 4,025 | 141; 1,829 | |
| Own rows | 2 | 58 | 57; **89** | 58; 2,261 | 75 |
| | | 66 | 69; 365 | 63; 589 | |
| | | 76 | 76; 274 | 68; 1,475 | |
| | 4 | 85 | 95; 604 | 87; 2,444 | 140 |
| | | 105 | 77; 2,646 | 98; 1,970 | |
| | | 125 | 74; 4,862 | 100; 2,090 | |
| | 8 | 100 | 91; 727 | 101; **161** | 250 |
| | | 120 | 89; 2,395 | 119; **240** | |
| | | 140 | 87; 3,798 | 123; 1,276 | |

- **A peer's row takes the writer 3.0 to 3.8 µs, and took 6.5 to 7.1.** At 211,000 a second the writer was 63% busy, and the node used two of its four cores. So its CPU would allow about 330,000, which no run has shown. Something else bounds these runs: the four feeders, their pace, or the links. At 240,000 the fleet fell to 131,000, and we do not know why.
- **Own rows cost half as much again as in 0.5.0** while they are evaluated: 34 to 38 µs against 21 to 25. The 129,000 above did not recur.
- **Two cores are still slower.** The writer takes 14.0 to 15.7 µs against 12.5 to 15.8. Two profiles had the same shape, and we found no cause.
- **Runs at 58,000 and 85,000 took all that was offered, and yet had a lag of over 2 s.** We did not trace these two, but [others like them](#the-stalls-that-remain).

### Clients that take turns

[A patch](../experiments/rate/turns.patch) hands a batch to the publisher whenever the last one had several writes, and begins the next during its sync. We hoped for a third more with 16 clients. It lost, probably since the smaller batches each pay for a commit.

| One-row writes against PostgreSQL's, for 1 s | 1 client | 16 | 128 |
|---|---|---|---|
| 0.5.0 | 0.51, 0.65, 0.61 | 0.68, 0.74, 0.79 | 0.75, 0.69, 0.74 |
| Now | 0.61, 0.59, 0.53 | 0.74, 0.71, 0.66 | 0.73, 0.66, 0.67 |
| With the patch, `R_TOGGLE=3` | 0.66, 0.60, 0.64 | 0.61, 0.61, 0.56 | 0.63, 0.65, 0.65 |
| Target | 1 | 2 | 2 |

## The stalls that remain

**The transport takes a sound path for lossy, and then holds a busy origin to its window of datagrams.** The queue that this makes in the sender passes for a jam, so pushes are withheld, and the pull waits 2 s. [Later work](false-jams.md) fixed that.

We ran 52c8f92e with counters, on two nodes 96 ms apart by round trip, on a busy machine. Of nine runs at 30,000 to 55,000 rows a second, two had the stall: p99 lags of 2,199 and 2,160 ms, the second with a median of 58.

| Step | Evidence |
|---|---|
| 1. A batch of up to 4,800 bytes is light, whatever its origin weighs (`Weights::weigh`). So it goes in datagrams, with a spare copy | Up to 4.4 MB/s were offered to a window of 128 KiB, which carries 1.3 |
| 2. `Gauge` finds the path lossy, and that lasts 10 s | 13 of the 14 runs below. Yet 860 of 861 logged rounds had no loss |
| 3. On a lossy path, what the window has no room for waits in the sender (`shuns_stream`). Otherwise it goes by TCP | Up to 230 pieces waited, and spare copies were dropped. Answers came up to 365 ms late, while the transport saw no queue |
| 4. The link then counts as thin for 6 s. The origin goes in the bulk lane, and lag is good. When that ends, the flood returns to a path that is still lossy | Both stalls began within a second of that end |
| 5. Answers over 250 ms late are a jam, so `Link::takes` withholds batches | 111 and 322 were withheld in the two runs |
| 6. The receiver has been told that the link is full, so it leaves the gap to pushes for 2 s (`STREAMING`) | Read in the code, and not tested. In the run that we followed, the first withheld version came 2,166 ms after its commit |

Steps 1, 3, 4 and 5, and the verdict of step 2, were seen in logs. The verdict's counter came after the two stalls, so no one run shows the whole chain.

**Why the verdict is reached is a guess.** One report can set it. An overtaken datagram counts as lost, and is made up for in the next report, but `lossy_until` is not taken back. About six overtaken at once would do, and would leave the round's loss at zero, as we saw. We logged no single reports, and do not know whether the kernel or link shaping reorders them. So a real network may show this more, or less.

### A trial fix

[The patch](../experiments/rate/heavy.patch) has the counters. With `R_FIX=1`, an origin that weighs over 384 KiB is heavy even in short batches. `R_FIX=2` was a wrong guess: that a reported queue, and not loss, makes frames wait. Each had 14 runs of 8 s, offered 58,000 rows a second on two cores, four fleets at once on an idle machine, without LTO.

| | 52c8f92e | `R_FIX=1` | `R_FIX=2` | 0.5.0 |
|---|---|---|---|---|
| Runs in which frames waited for a "lossy" path | 13 | **1** | 13 | |
| Runs in which the link counted as losing | 10 | **0** | 10 | |
| Batches reported missing | 67 to 246 | **0 to 37** | 53 to 156 | |
| The latest answer, ms beyond the quickest | 11 to 184 | **10 to 17** | 19 to 233 | |
| Runs with withheld batches | 0 | 0 | 0 | |
| p99 lag, ms: median | 1,608 | 1,446 | 1,549 | 778 |
| range | 711 to 2,920 | 612 to 2,617 | 355 to 2,514 | 342 to 1,875 |

**The patch removes the sender's queue. That it cures the lag is not shown.** Two cores could not take 58,000 there, so no run reached a jam, and the lag is the origin's own backlog. The patch has passed no tests. It also takes spare copies and datagrams from such an origin, which may cost much on a path that is truly lossy.

**So overload alone gives a lag of 2 s at this rate,** and it hit the new code harder than 0.5.0. The 2,261 ms in the table above may have been either. A stall has a median near the network's, and overload does not.

### Ruled out

- **A verdict of "losing" that lasts until the origin is left to pulls.** A build from just before 498f9ea7 landed showed it: pushes stopped 3 s after spare copies did. On 52c8f92e no limit was set in any of the 42 runs above, nor in the two stalls.
- **Dropped spare copies as the cause.** They do count as lost, and so do frames that TCP brings out of order. That makes the link thin, which by itself cost no lag.
- **A backlog in the bulk lane,** which none of the 42 reported.

### What to try

1. Log single reports, and let loss count only once the next report has not made it up.
2. Repeat the trial at a rate that the node takes, such as 50,000 with LTO, and on a lossy link.
3. Do not let time in the sender's own window pass for a jam.
4. Pull at once when later pushes have passed a gap.

## What failed

Longer lots first took in a transaction of 20,000 short rows, which must be prepared apart. Two of `disk`'s tests caught that. One transaction must now fit the old length by itself.

## Tests

`second_runs_see_the_rows_that_wait_and_leave_the_versions_that_sql_does` runs long batches on nine keys with 0, 1 and 7 lanes. It compares results, effects, old values, rows and versions with a twin that uses only SQL, and results and rows with plain SQLite. `evaluations_find_their_rows_while_inner_pages_split_and_join` is for the signposts. Five new planted bugs name them. The first has passed 300 new seeds.

The older test of evaluations fails on about one new seed in sixty, such as 104. A row there breaks both `NOT NULL` and a `STRICT` type, and both nodes refuse it. SQLite names the type only once the table has a `BEFORE` trigger, which a node added when it first needed it. [That is mended](long-runs.md#one-error-for-two-broken-constraints).

## Next

[Long runs](long-runs.md) took up this list, and has a later one.

1. Cure [the stalls that remain](#the-stalls-that-remain), and trace the fall of five nodes at 240,000 rows a second. They decide the targets before CPU does. `experiments/rate/run … small peer` shows both.
2. Run `meshrow bench targets --only rate` at full size, for 30 s and on a disk. Only its short form has run.
3. HTTP and JSON take 36 µs for a transaction, and allocate for each statement and value. Parse into one arena.
4. The writer reads each row's versions for the log, and the lanes read them again: about a tenth of the writer.
5. A third of the writer's time for a peer's row is serial: the queue of versions 10%, checkpoints' ends 7, frames' headers 5 and the log 5. The queue's index could be a task of the lanes.
6. Check small writes' acknowledgements beside a mass delete of wide rows, now that lots are longer.
7. A bulk edit of 5,000 rows holds the origin's writer for 50 to 100 ms, and the peer's after it. That alone makes the p99 of calm runs about 170 ms.
