# The node's own files must not fill its disk

## Problem
SQLite starts its WAL over only at a moment when no read uses it. Three clients that repeat a query of 60 ms leave no such moment,
and grew it by 14 MB a second. A disk that filled this way stayed full, since recovery first journals the WAL's pages. The file never
shrank, and a backup of an emptied table held 19,123 of its 20,000 values.

## The WAL
| Option | Outcome |
|---|---|
| Stop a query that holds back 1 GiB | What we had. No one of the overlapping queries ever does |
| Pause the writer until the reads end | Rejected on reasoning: a pause of 60 ms every few seconds would be the fleet's p99 lag. Kept only for other programs' overlapping reads, which nothing else can hold back |
| Run long reads on a still, which holds no read open | Rejected on reasoning: each would first copy the WAL's pages, and then read without the map |
| **Hold new long reads back until the open ones end** | Chosen. Only slow reads wait, and for about their own length |

A gap is asked for only when the open reads are young. Otherwise one query of a minute would stall all the others again and again
for nothing. At the WAL's limit, reads are stopped and run again, which no client sees because results are collected first.
"Young" was at first 8 ms for each MiB of the WAL. At a load average of 170, reads of a tenth of a second took over a second, and the WAL
reached 151 MiB. It is now 16 ms, so reads of up to 2 s get their gap by 125 MiB. Slow queries then wait for a gap twice as often.

One node in memory, 400,000 rows, 6,000 row changes a second for 20 s, one run each on a busy machine. The new build is a debug build.
Loading the table had left the WAL's file at about 60 MB.

| Beside the writes | WAL at 83c2cea, MB | Now | Query p50 and p99 at 83c2cea, ms | Now |
|---|---|---|---|---|
| Three clients repeating a scan | 322, and growing | 64 | 32, 56 | 35, 69 |
| Eight live totals | 160 | 61 | | |

We first let a young read run again any number of times. On a small disk the limit came every second, so an endless query was never
old enough to fail. Hence the count of five.

## A full disk
The log, the WAL and the journal each get a sixth of the room, so own reads give way long before the writer must stop at a half.
Stopping inside the writer, and not by failing and reopening, needs no recovery and starts no new origin.

Recovery on a full disk now does what a clean stop does: it syncs, drops the journals, and lets SQLite checkpoint. That needs room
only for the file's growth, which cutting the log can supply. The log can go only up to the saved ledger, so that is now saved after
16 MiB too.

A refused transaction filled the disk all the same. After `ROLLBACK TO`, the batch's commit still wrote its 31 MB of dirty pages.
A large one is now rolled back whole, and the rest of the batch is done again.

## What a review found

| Staged | Before | Cause and fix |
|---|---|---|
| The disk fills just after a commit of 30 MB | Wedged | The ledger was saved after the commit, so the log could not be cut. It is now saved in any commit that is 4 MiB past the last. |
| A node with 20 MiB free takes writes while its peer is away | They never spread | It cut its log to fit, and then refused to make a snapshot without a quarter of its file and 32 MiB free. A donor now stops only when its scratch file has taken more than is left. |
| Three other programs, with reads of about 0.8 s that overlap | The WAL had 1,037 MB after 22 s | The writer waited 0.5 s for a gap. At the WAL's limit it now waits 4 s. |
| An idle node | The WAL grew by 40 MB a day | Each pass of the scrub adds a frame, and only batches ran checkpoints. |

### A disk that fills before the checkpoint
Cutting the log supplies the file's growth only if the log is as large, and its ledger is saved. With nine indexes, 2 MB of log grew the file by
over 20 MB. The disk then filled, and the node stayed wedged beside a WAL that it could not empty. Saving the ledger sooner cannot help there.
Each commit that lengthens the database now takes that room at once, with `fallocate`, 256 KiB ahead. That is one `fstat` for such a commit, and nothing for the others.
A file system that copies on write cannot promise room, so there the log is all that the node can give.

## Shrinking
| Option | Outcome |
|---|---|
| `auto_vacuum` | Rejected on reasoning: every page split would update a pointer map, half-empty pages stay, and old files need a full rewrite anyway |
| `VACUUM` on the writer | Rejected on reasoning: nothing is applied during the whole rewrite |
| **`VACUUM INTO` from a still, installed like a snapshot** | Chosen. It reuses the install. For a new file of 36 MB, writes waited 186 ms of the 600 (debug build, one run) |

It is a command and not automatic, since 900 nodes would all decide to pause at once.

## Deleted values
`secure_delete` makes every freed page a write, which a nearly full disk can least afford, and does nothing for existing files.
Blanking pages on their way out costs writes nothing. Its price is one more read of the file before a donor's first chunk, because
only a long value's owner says where in its last page it ends. At 4M rows that is [0.2 s](parallel-transfer.md#what-a-join-costs-now).
