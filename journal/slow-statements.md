# A slow statement must not hold up its node's replication

## Problem
SQLite has one writer, and a client's statements ran on it. One runaway query in a transaction kept every peer's write
from that node for its whole limit of 30 s. One call of `instr` passed a limit of 1 s by 13 s, since SQLite looks at the
clock only between instructions.

A transaction that changes many rows is different. Every node must apply it whole, so all of them pause for it. The aim is
that its origin pauses no longer than they do.

## Options
| Option | Outcome |
|---|---|
| Share the writer's time fairly | Built earlier. It bounds the lag at one statement, 30 s |
| Refuse a statement that changes too few rows a second | Rejected on reasoning: SQLite finds all the rows of a `DELETE` before it changes one, so this refuses an honest scan |
| Rewrite the statement as a query for keys, and then writes by key | Rejected on reasoning: upserts, `RETURNING` and a transaction's later statements all need the earlier writes |
| Commit peers' writes from the progress handler | SQLite refuses to commit while a write is running |
| **Run it again on a private copy-on-write view** | Chosen |

A write starts on the writer, as before, with a *turn* of 20 ms. Each changed row gives 25 µs back, so bulk work stays
there. If the turn runs out, the write is taken back and runs in a *workspace*, and the writer then applies its row effects
as it would a peer's.

A workspace is a second SQLite database whose file does not exist. Our file layer gives it the pages of one open read, found
through the write-ahead log's index as any reader finds them, and keeps what it writes in memory and then in a nameless file.
Opening one copies nothing. We had rejected a private connection before, because it would fake the write lock and edit the
shared index on rollback. Presenting the pages as a file with no log avoids both.

## What stays in order
The slow write keeps its place at the head of the queue, so the node's own clients still run in series and `n = n + 1` loses
nothing. Peers' writes that land meanwhile are concurrent with it, as they would have been on their way here, and merge by
the usual rule. It takes its stamp at the commit.

So a runaway still delays its own node's other writers. To let them pass we would need to know which rows it has read.

## One slow call
Nothing can stop a built-in function, and replacing them would change results and lose the `LIKE` optimisation. Instead a
turn lowers SQLite's limit on a value's size: to 1 MiB above the statement's own, or to 8 KiB if it calls a function whose
time is the product of two lengths. A statement that meets the limit moves on as if its turn had run out. A quick query on a
thread that other clients share gets the same limits.

On a thread of its own the call harms nobody, and the client gets its timeout without waiting for it. The thread runs until
the call returns. Four such writes, or 64 such queries, make the node refuse further slow ones meanwhile.

## Measured
Three nodes with 4M rows on six cores. One gets the statement with `timeout=3`, while another writes every 2 ms. The figure
is the longest that such a write took to become readable on the first, in each of three runs.

| Statement | On the writer | With turns |
|---|---|---|
| An endless `INSERT … SELECT` | 3,011, 3,004, 3,011 ms | 22, 32, 31 ms |
| An `UPDATE` that scans 1.8M rows and changes 900 | 209, 155, 269 ms | 30, 34, 32 ms |
| One `instr` over 800 KB | 4,089, 4,168, 3,442 ms, and it committed past its limit | 21, 24, 22 ms, and a timeout at 3.0 s |
| `REPLACE` of 200,000 rows | 215, 805, 722 ms | 297, 331, 356 ms |

The columns are different builds, so the last row shows only that bulk work still pauses its node. Its client waited 460 to
710 ms, since SQLite gathers those rows before it changes one, and so the statement ran twice.

## Wrong guesses
We took bulk work to change rows as it goes. `UPDATE … WHERE id IN (…)` finds all 5,000 of its rows first, so the workload's
bulk edits lost their turn and ran again, and on one-core machines they made the worst lag of the run. A long statement now
gets time for the rows that it lists.

The turn was first plain wall time. A busy machine, or a paused process, would then send ordinary writes aside and so add
work when there was least time. CPU time would miss a scan that waits for the disk. Now no one gap between looks at the clock
counts for more than a quarter of the turn.

## Appendix: the rules in detail

The manual gives the ordinary case. These are the exact rules and limits, as of commit 93108e8.

### When a write counts as slow

| It moves once it | Unless |
|---|---|
| Has gone 20 ms without changing a row, or for that long after its 6,000th row. A statement of 16 KiB or more, which usually lists rows, gets a further millisecond for each kilobyte | No other write is waiting. It then has 100 ms more |
| Has run for 100 ms in all | The same |
| Reads or makes a value 1 MiB larger than its statement | |
| Has a value over 8 KiB and calls `LIKE`, `GLOB`, `instr`, `replace`, `unhex`, `json_patch` or a `trim` function | |
| Calls `json_extract`, `json_set` or the like on a value over 128 MiB divided by the length of its text, from 8 KiB to 1 MiB | |
| Has a statement of over 1 MiB, or over 8 MiB in all | |

A node runs one slow write at a time. Other slow writes, and its schema changes, wait for it in order.
