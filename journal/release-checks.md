# The recorded checks before 0.6.0 was released

**In short.** A second model that wrote none of the code went on from [the first pass](independent-checks.md). It listed the promises again, gave the recorder checks for those that had none, and read the last changes as they were made. Reading found one wrong answer, which is fixed. No record showed a lost, torn or revived write, and [the last check](#the-last-check) kept every numbered promise. In one run a lease's rows went 48 ms late.

## What was found

| Fault | Found by | State |
|---|---|---|
| [A block's snapshot hid an acknowledged linearizable write](bugs/snapshot_hides_linearizable_write.md) | Reading | Fixed |
| Rows that a keyed linearizable write had returned stayed in dumps, backups and new nodes after their delete, though the manual said otherwise | A probe of backups | Dumps now leave `meshrow_outcomes` out. The rest is in the manual, since a retry on any node needs those rows |
| With a linearizable table and syncs of a second, closers of terms outbid all other decrees. A migration on seven voters got no answer in 60 s, and took 20 s without such a table | The first run of 50 nodes | Eased: syncs of 0.6 s now let it pass. The rest is a known issue |
| The manual said that the leader runs again every block that reads a linearizable table, and that only a write on another node can overwrite a claim's plain rows | Reading | The manual is mended |

The checker had two faults.

- **It asked for more than the manual gives,** once it could cut the power. It could boot three voters of seven, and keep a fourth away until that was retired. [Decrees then pause](../docs/internals/consensus.md#when-voters-restart). It could also lose two disks while a third node booted, and then the fleet asks an operator before it lets the last go. After 25 s the checker now does what the manual says: it brings the absent node back, or gives `--disk-lost` for a disk that it did destroy. It does so only in a round with those faults, and only if the fleet itself names that cause. No limit has changed, and no write is excused. A second reader accepted this, and named what it eases: in such a round pruning may need an operator, and a node counts as booted even once it has recovered.
- **It gave an error and no verdict if no node answered at the end.** That now breaks `converges`, and the other checks still report.

## The search for an order

| Library | For | Against |
|---|---|---|
| `todc-utils` | No dependencies | Last released in 2023, and has no time limit |
| **`porcupine-rs`**, chosen | Released in 2026. It has a time limit, which we count as a failure | It brings 17 crates into the checker's build, `criterion` and `paste` among them. None reaches the node |
| `stateright` | Well kept | Not tried. We expected its search, which remembers no states, to take too long on a history that has no order |
| Porcupine itself | The original | It needs Go, and our machine had no source of Go modules |

The first two agreed on a record of 2,900 requests from 50 nodes. With one acknowledged count repeated in each of its 336 counters, both refused all 336.

## The promises, and what checks them

[The first pass's table](independent-checks.md#the-promises-and-what-checks-them) still holds. The recorder now checks these too.

| Promise | How |
|---|---|
| A lock has one holder, and each next one has a higher fence | All holders' commands keep adding their fences to one file. Some holders are killed |
| A follower keeps its delay | It never shows a write that was sent less than the delay ago |
| DNS answers and templates never go backwards | By a counter |
| A running node answers over HTTP and by its file | Any failed read outside that node's own faults counts. The file is excused for a second after a start, since it opens some 50 ms after the node is ready |
| Each refusal is one that the manual names | By its code |
| A lease's rows go within 1 s of its TTL | On its holder, unless that was itself stopped or short of disk |
| An absent holder's leases are hidden within 10 s | During kills, pauses and cuts of 14 s |
| A renewed lease is live everywhere, and a row expires within 2 s | From 8 s after a fault until the next |

**No record checked these.**

- Claims after force, or with half of the voters retired. Only the simulator does.
- Leases and expiry under wrong clocks, and a lock whose holder is frozen.
- A follower's pause and rewind beside a delay, and its grants.
- The change feed, backups, imports, access tokens and stranded writes' replay. Each has tests of its own.
- Evaluated writes over the PostgreSQL port. The recorder writes over HTTP, and the checker's statements are not evaluated.
- A disk that loses its own cache, damaged files, and files larger than memory.
- A full link. The records had only cuts, loss and jitter.
- The targets for lag and rate. Those are the benchmark's.

## The last check

It ran on a release build of 5e9525ce without LTO, with its files in memory. Other jobs used about a third of the machine's 32 cores.

```sh
meshrow-check run --nodes 50 --duration 600 --seed 7301 --claim-rate 100 --followers 4 --volumes
```

**It passed,** on the seed that had failed twice before. In 635 s it recorded 98,015 acknowledged writes and 6,871 linearizable ones, through 8 power cuts, 4 restarts of the fleet, 7 retirements and 4 joins. The nodes agreed within 2.2 s at each of 11 pauses. The slowest write on a cut-off node took 84 ms. Twice the fleet waited for an operator, as the manual says it does, and the checker acted as one: it brought an absent voter back, and it gave `--disk-lost` for one disk.

| The recorder's seed and setting | Writes; claims | Result |
|---|---|---|
| 106: syncs of 10 to 70 ms, with power cuts and an old image | 16,095; 889 | Held |
| 107: five members and three followers, with kills, pauses, cuts and an old image | 42,049; 4,536 | Held, with every check of time |
| 108: back and forth with 0.5.0, with slow syncs | 10,593 | Held |
| 109: 48 writers, of whose transactions 22,913 were evaluated, with power cuts and full disks | 52,420; 4,180 | Held, with every check of time |

The judge noticed all 22 ways of spoiling the first of these records.

Two small fixes came later, to the reading of requests' bodies and to tokens while a file goes back. So two shorter runs followed on 715bb43e, and both passed: the recorder with seed 110 and 39,114 writes, and the checker with seed 7311 on nine nodes and four followers, for 125 s. The run of 50 nodes was not repeated.

A last run of the recorder on that code, with seed 111, had 76,740 writes and 8,918 claims, through old images, a wipe and faults of followers. **One of its 2,894 checks of a lease's end failed:** the rows still showed 1.048 s after the TTL, where the manual says 1 s. The node was a busy writer, and a build ran on the machine's other cores. The timers alone can take about 0.55 s of that second, and the delete then waits for its turn. We did not trace it, or run it again. All else held.

## Every run

Before that, the machine's 32 cores had a load of 80 to 430. "Lowered" marks a build whose thresholds for sorting, spilling and pruning were lowered, so that nearly every write is evaluated.

| Commit | The recorder's seed and setting | Writes; claims | Result |
|---|---|---|---|
| 0b295b3d | 101, on the shared disk | 20,077; 3,357 | **Two checks failed once each.** A lease went 1.2 s after its TTL. The file refused a read 30 ms after its node was ready, which the manual allows, so the check now does too |
| c5341f81 | 102, a development build, with full disks | 17,135; 2,393 | **Three checks of time failed,** by up to 6.5 s. All fell within two stalls of the shared disk, in which plain writes took 6 to 12 s |
| e83af2ea | 103, lowered | 9,435; 2,492 | **Two checks of time failed,** while one node's writes were seconds late. Lowered nodes also neared their memory budget |
| e83af2ea | 104, lowered, with packet loss | 7,512; 1,122 | **The same two failed.** One node's memory leapt to 1.7 GB for moments. No node with the usual thresholds passed 120 MB, so we did not trace it |
| e83af2ea | 105, with syncs of 10 to 70 ms, 48 writers and power cuts | 5,076; 586 | Held |

Every check that is not about time held in all five, apart from that one read of the file.

| Commit | The checker's run | Result |
|---|---|---|
| 0b295b3d | 50 nodes, seed 7301, on the shared disk | **Failed.** Syncs took seconds, so `local` failed 532 times. No decree passed in the last 200 s, so nothing was pruned and the last linearizable reads were refused |
| 4b852acc | The same in memory | **Failed.** `local` failed 40 times, at 1/47 of the machine's speed in those that we looked at. The run ended in the pause that the manual names, so `converges` and the last linearizable reads failed too |
| 264f75b1, e83af2ea | Nine nodes with nothing but power cuts and losses, seed 7302, three times | **Failed,** each time in a wait that the checker did not yet end. These runs built its remedies |
| e83af2ea | The same, seed 7303 | Passed, and needed none |
| e83af2ea | The same with all the remedies, seeds 7302, 7304 and 7305 | Passed. The first two needed one each |
| e83af2ea | The same, seeds 7302 and 7306 to 7309, six runs | One passed. We stopped five, of which three had shown why a remedy sometimes did not come: the checker gave up on its question after 15 s. It now sets a timeout |
| e83af2ea | The same with that timeout, seeds 7308 and 7309 | Passed |
| 5e9525ce | 50 nodes, seed 7310 | Stopped after three minutes and not judged, to make room for the last check |

No other promise was broken in any of them.

## What held, and wrong guesses

- We expected a deadline to sort wrongly as text, and so to expire early. But `infinity`, years past 9999, numbers and blobs are all refused.
- On a node that was cut off, views, cursors, `COPY`, prepared statements and query strings all kept the level `linearizable`. Only the shared snapshot did not. It was older than the feature, and assumed that one wait was all that could ask for a newer moment.
- A fleet that was founded from a backup kept `UNIQUE`, took claims and dropped the old leases.
- We first ran 50 nodes on a disk that seven other jobs shared. Syncs took seconds, so the run said little about time. Keep such a fleet in memory.
