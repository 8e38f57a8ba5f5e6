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

## Appendix: the rules in detail

The manual gives the ordinary case. These are the exact rules and limits, as of commit 93108e8.

### The node's own files

The log, `data.db-wal` and `data.db-patches/` each keep to a sixth of the room that the tables leave on the disk, where
that is less than their usual size. A log on a disk of its own keeps to a sixth of that disk. On ext4, XFS and tmpfs each commit also takes the room by which `data.db` will grow, so a full
disk never keeps the WAL from being emptied.

The WAL can start over only at a moment when no read uses it. Quick reads leave such moments by themselves. For queries of over
1 ms, subscriptions and open transactions, the node makes one:

| The WAL has | The node |
|---|---|
| 32 MiB, or up to 96 in a burst | Holds new long reads back until the open ones end, if those began recently. That is 250 ms ago at first, and 2 s at 256 MiB. |
| 1 GiB, or its sixth | Lets open transactions' statements end, stops the other long reads, and runs them again after the checkpoint. |

No write is refused for this, and a read is held back for 6 s at most. A query or subscription gets `timeout` if it held back most
of the limit by itself, or was stopped five times in a row. A serializable transaction whose read has run for over 6 s gets `40001`.

| When | The node | Until |
|---|---|---|
| Other programs' reads always overlap | Makes writes wait for them, up to 0.5 s at a time, or 4 s once the WAL has 1 GiB or its sixth | The WAL starts over |
| Another program's read has stayed open on `data.db` for 10 s of writes | Warns in `status` | That read ends |
| That read has grown the WAL to half of the room | Applies nothing, refuses writes with 503 and fails health. It still answers reads | That read ends, or there is more room |
| A peer's transaction of over 1 MiB finds less than four times its size free | Fails health, and goes on with other origins | There is room |
| A peer's transaction lacks the room for its log record, its pages twice over and the file's growth | Undoes it, fails health, and goes on with other origins. Such a write of its own gets 413 | There is room |
| A snapshot outgrows the disk, while it arrives or when it is to be installed | Drops it, warns in `status`, and asks again later | There is room |
| The disk fills anyway | Empties its WAL and cuts its log, and opens its directory again | That works |

### Giving space back

New rows use the space of deleted ones, but `data.db` does not shrink by itself. `meshrow compact`, or `POST /v1/compact`, rewrites one
node's file without that space, while the node runs. It needs free disk of three times the new size. Writes wait while the new pages
are copied in, about as long as for a snapshot, and streams of a table's updates start over. A joiner's file is as
large as its donor's.

A delete does not erase every trace at once. The row's key stays until its tombstone is pruned. Its values stay in the recent log, of which
a joiner gets 4 MiB, and in any saved reply that returned them. They also stay in the unused parts of `data.db`'s pages.
Backups and snapshots blank those parts, unless the file is over 64 GiB.

### When the disk fails

If its files cannot be synced when it stops, the node exits with 1. The next start recovers as from a crash, and writes the pages again.

After a failed write or sync, the node acknowledges and spreads nothing more. It goes on answering reads, and
`/v1/health` gives 503 with the cause. It reopens its directory every 2 s at most, and takes writes again once 4 MiB
can be written and synced.

| Reply to a write caught by the failure | Meaning |
|---|---|
| 503 `not_ready` | Nothing was written. |
| 500 `unknown_outcome` | It may take effect after recovery. Retry with the same `Idempotency-Key`. |

A node that starts with less than 4 MiB free cannot catch up, so it answers nothing until there is room. A fleet's only member
answers reads meanwhile, with the state `read_only`, unless the directory is a copy or its log has writes that `data.db` lacks.

If `data.db` is removed under a running node, it is rebuilt. If files of `log/` or `data.db-patches/`
are removed, the node notices within a second, syncs its tables and starts new ones. If `data.db-shm` is removed, it starts again in the
same process, and programs that had `data.db` open must open it again. If the directory is removed or moved, the node
takes no more writes after a second at most, and must be started again.

At a sector that cannot be read, the node logs the file and the offset, and starts again in the same process. If its recovery meets
such a sector too, it rewrites the pages that its journals hold whole. At any other it reports the failure, or ends with exit status 74.
If that happens again, move the directory away and start the node empty.
