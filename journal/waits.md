# Every wait of a small write behind slow work

**In short.** A small write could still wait seconds behind some kinds of slow transaction, which the benchmark did not have. We listed every place where the code holds a write back, and staged ten cases. Nine now wait under 60 ms. In the tenth, no correct order lets the write go first.

## The problem

A recorded history broke the promise of local answers: a write of a few rows took 6.2 s. Its node ran two slow transactions in a row. Each had one slow statement that changed nothing, and
several quick ones that read and wrote the same counters as every other write. [Passing](passing.md) judged a transaction as a whole, so nothing could pass.

The benchmark had never shown this, because its large statements are of the one kind that everything passes. So we listed each place in which the code holds a write, and staged them
in [`waits.py`](../experiments/large-work/waits.py).

## The cases

These are the longest waits of small writes in ms, on three nodes with 400,000 rows in memory. Each is one run on a busy machine, of 93108e8 and of this work.

| Beside | Before | After | Remedy |
|---|---|---|---|
| `UPDATE t SET a = a + 1` | 30 | 34 | |
| A delete with a subquery on its own table | 1,910 | 20 | Writes to other rows count as later |
| A delete, and an insert of the same rows | 3,035 | 15 | The same |
| A large update, and an upsert of a counter that all write | 2,601 | 37 | Quick statements run again |
| A large update, if the small write must leave the writer too | 2,385 | 29 | A second slow write may pass the first |
| A peer's 60,000 rows, in under 512 KiB | 386 | 3 | Large is judged by rows too |
| `CREATE INDEX` and an update in one block, as migration tools send | 675 | 12 | The block's last run leaves the index empty |
| A dropped column | 289 | 57 | Its fork is made before the vote |
| An index that replaces another | 524 | 58 | The same |
| `UPDATE t SET a = a - (SELECT min(a) FROM t)` | 5,326 | **5,468** | None: no serial order lets a write to those rows pass |

## Writes to other rows

**This was removed,** since [readers saw no serial order](bugs/slow_delete_is_not_serial.md). The table's second and third cases wait again.

A write that changes what the slow one has scanned cannot come before it. It can come after it, if it would have done the same then. SQLite does not say which rows a statement read, but
that is seldom needed. An insert reads only the rows that it writes. An update or delete that judges each row by itself does the same afterwards if the two changed different rows, and the slow write
cannot have made another row match. That holds if it writes no column of the condition, or if the condition names one key whose row was found.

The slow write's keys are unknown until its run ends, so the passer goes ahead on a guess. If they have met, the slow write starts again, and only writes to its last run's keys wait. On a third run all do.

A wrong guess costs a run. The table's last statement went from 5.3 to 9.3 s, so there is no guessing beside a statement without a `WHERE`.

## Quick statements

| Option | Verdict |
|---|---|
| Take the statement that overran its turn as the only slow one | By reasoning: later ones are unknown, and a mistake shows only in the last round, while writes wait |
| Always leave quick statements out of what passers are judged by | By reasoning: running them again needs a later view, which a peer's write can forbid. Writes that pass today would wait |
| **Try each statement for 4 ms first, and leave out the quick ones only once a write would otherwise wait** | Chosen |

A quick statement that follows a slow one on its table must see that one's effects. Up to a thousand are turned back into statements, and run before it.

## Two slow writes

The second runs with no fork, for at most a second and 8,000 rows. At its commit it is judged like any other passer. Writes that pass it must come before it, or three transactions could form a cycle.
If the first ends sooner, the second starts again, since judging a million effects would hold the writer. Concurrent slow writes therefore no longer commit in the order in which they came.

## Private views

We meant to end views, and run every statement on a fork's still. A still copies the WAL's pages, which takes 35 to 80 ms at 4M rows. A block on the PostgreSQL port opens a view for a statement of microseconds,
and writes wait while the last round opens one. So views stay, for running statements only.

What was wrong with them is that a long one kept the WAL from starting over. Now a view moves onto a still once the WAL has grown by 4,096 frames. That gain was not timed.

## What still waits

1. A write that changes what a slow write scans.
2. A write to a row that the slow write reads, once a peer's write or an error in a round has made that start again.
3. A statement that a block has shown its client does not run again.
4. A third slow write, and any that needs over a second. A statement that is slow in a transaction with DDL holds all of its node's writes, as does a heavy change in such a transaction.
5. The writer appends a large transaction to the log and syncs it. With the last round before that, an update of a million rows held some writes for 120 to 180 ms. A segment that is written ahead, and then only renamed, would end most of that. **Start here.**
6. With too little disk for a fork, or in a fleet of one, the writer does work that grows with the transaction.
