# Independent checks of 0.4.0

**In short.** A model that wrote none of the product read the new code for weak assumptions, and staged each on real processes. It found one way for a deleted row to return, which is fixed. The closing runs showed no loss and no wrong answer. Some failed on time or could not stage their case, and all are listed here.

The scripts are not in this repository. *The audit* is one of them. Like [the checker](checker.md), it records clients under faults and judges the record, but it also cuts the power of real file systems. Its *self-test* corrupts the record once for each check, to see whether that check notices.

## What was found

| Find | Outcome |
|---|---|
| **A deleted row returned on one peer, and an older edit beat a newer one** | Fixed in 94bdeadb |
| Importing CSV joined two rows at a quote within a value. With JSON, `--replace` reset the cells that an object lacked | Fixed in 7b68fdb9, before any release had these imports |
| The keyed repeat of a schema change that had passed got 408, if its node was running a slow write | Fixed in 7af01571 |
| `meshrow compact` replied only after up to 60 s beside overlapping reads | It waits less since a2ac374a |
| A node did not catch up for 55 s, [as below](#a-slow-catch-up-beside-a-held-read) | Its likely cause is fixed |
| If another program runs `PRAGMA wal_checkpoint` on `data.db`, a read through a hard link can be torn after a kill | Not fixed. The manual now forbids both |
| With `log/` on a full disk of its own, a refusal named the free room of the other disk | Not checked again |

**The deleted row.** A peer keeps its private copy for a [preview](previews.md) for 45 s, even if the write is abandoned, and may use it for that origin's next large write. It took the rows that differ from the live file, and then applied the log again. If the live file had pruned meanwhile, those rows came without tombstones, so a logged insert that had lost now won. No random run had met this, since it needs an abandoned large write, a late write and a quiet spell within 45 s. Our first guess was that a slow write which does commit would do the same. It does not, because its origin holds pruning back.

These showed no fault: SQLite 3.40 readers through restarts of the WAL, kills and power cuts; full disks for the tables and for the log; returns that take a snapshot and lose power; and a node that was starved during a flood, which matched 8 and 13 s after it. About 55,000 random transactions by key were compared with SQLite's engine. They differed only where SQLite returns a whole real as an integer, and where a quoted `"changes"()` meets no row. That comparison read no clock, so it missed that such a transaction read the time anew for each expression. A second reader found that, and 6483e089 fixes it.

## The failures of the time before

| Failure | Cause |
|---|---|
| The self-test missed a revived row | **That check was nearly blind.** It skips each key to which any row was ever moved, which was 65 of 79 deleted keys in one record and 186 of 188 in another. The check of the conflict rule saw 96% of the rows that we put back. We added a check that follows each row. It saw 1,434 of 1,442 planted rows in four old records, and no real one |
| The self-test missed a fault of order | The one read that it corrupts showed nothing new. We now corrupt a tenth of the file's reads as well |
| `pruned` | Two disks are wiped while a third node boots. That third disk may be an old image, so the two old disks may hold a strict write's last copies, and pruning waits for `--disk-lost`. All four runs of that history have failed so. The audit now also runs the command that status shows, and requires pruning after it |
| `local` in the audit | All six writes overlapped a schema change on their own node, for whose vote they must wait. The audit excuses that only if the change also writes rows. [Our earlier inference](checker.md#after-previews-passing-and-merging-in-step) of a slow write fits only some of them |

To see whether a node waits for starved peers, we let four of five nodes run a twentieth of the time. The fifth answered every read within 20 ms, and every plain write within 2.0 s. Those slow writes were small, but began with the same statement as its large ones, so they were slowed as part of a flood.

## The closing runs

These are of c2e37775, as `cargo install` builds it, unless a row says otherwise. Up to four ran at once on 32 cores, beside a sweep of seeds at idle priority, with about a fifth of the CPU free when we looked. No check was excused, and no run was repeated.

| Run | Result |
|---|---|
| The audit with the bad hour's load, 5 nodes, seeds 9611 and 9612: 22 power cuts, 22 kills, pauses, moves and cuts | Kept. Copies matched within 2.7 s |
| The same on 49e34bbb, the last code, seed 9614 | Kept |
| The checker, 50 nodes for 621 s, seed 252727665 | All eleven kept, over 103,449 writes. The slowest write on a cut-off node took 0.12 s. So its earlier failures of `local` seem to need a starved machine |
| The audit alone, seeds 9602, 9603 and 9605 | Kept |
| Seed 9601 | **Failed `pruned`,** by the history above. It pruned 7 s after `--disk-lost` |
| Seed 9604 | **Failed `local`** once. After its node's disk had been full, a `REPEATABLE READ` transaction waited 5.7 s while other reads went on. That fits [the 6 s](../docs/reference/limits.md) for which a node may delay long reads to empty its WAL. Its self-test also missed a planted stale first answer, which we did not trace |
| Five nodes of f4bda11, upgraded one at a time under the bad hour's load, seed 9613 | Kept |
| The directories and backups of 83c2cea, f7a35ee, f4bda11 and 1135f295 | All opened whole |
| The README's commands, from a fresh clone and from a git URL | Both worked |
| The 175 scripts of earlier bugs | 173 passed. One shows [a listed limit](bugs/slow_reader_is_told_it_is_current.md). One could not stage its case, since its node took no snapshot within 30 s, which led to the find below |

Nine of those scripts expect what a new rule refuses, such as a pair with one voter, so we ran copies that a second reader had accepted.

Earlier runs, on a busy machine and earlier commits, failed five times. Two met the 408 above, and one the slow `compact`. One failed `local` with two writes of 6 s, behind their own node's large write at a load of 170. In one a new node never became healthy. It may have lost its port to another script, and 98 more new fleets all started.

### A slow catch-up beside a held read

A node misses 261 schema changes and 40 transactions of 0.9 MB. It returns while its clients write, and another program holds a read of `data.db` open. It sometimes tries to merge a peer's changes, which fails since too few schema changes are kept. Usually it then takes a snapshot of pages, and has caught up after 11 to 14 s.

In 5 of about 100 tries, one of them on 1135f295, it took none. Three were still behind when we stopped at 55 s. The one that we followed was healthy, warned of the held read, and caught up 17 s after that read ended, which was 5.5 s after its writes paused. We infer that it had pulled the whole backlog, and that each large transaction then waited 2 s for the read (`HELD_PATIENCE` in `disk/src/large/staged.rs`). [That wait is gone](bugs/each_large_transaction_waits_for_a_held_read.md).

## Next

Teach `meshrow-check` to abandon large writes, since none of its runs could have found the deleted row.
