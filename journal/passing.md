# Small writes pass a slow one

**In short.** A slow statement made all of its node's other writes wait, so that none could change what it was reading. Those writes, the *passers*, now go ahead. The slow statement then runs again for just the rows that they touched. The result is the same as if the writes had run one after another.

## The problem

A [slow write](slow-statements.md) ran on a private view, but kept the head of its node's queue, so that `n = n + 1` lost nothing. Bulk work did not even leave the writer.
Beside an update of 250,000 rows, a small write on the same node waited 3.2 s for its acknowledgement. The target is 150 ms beside a million.

SQLite says nothing of which rows a statement has read. Its authorizer names the columns, and capture gives the rows that were written.

## Options

All but the last were judged by reasoning.

| Option | Verdict |
|---|---|
| Merge the slow write like a peer's | Loses increments, and deletes rows that a passer has just refreshed |
| Validate by the pages that it read, and run it again | A scan reads every page, so it would always run again, and the second time everyone would wait |
| Give it the view's stamp, so that passers win | An origin's stamps must grow with its versions. Increments are lost too |
| Append effects that put passed rows back | Putting back a deleted row is an insert, which would revive it against a peer's concurrent delete |
| Judge by columns alone | Right, and enough for a backfill of a new column. But every insert or delete on the table waits, and so does each heartbeat beside `DELETE … WHERE seen < ?` |
| **Judge by columns, and do again the rows that passers change** | Chosen |

## The design

The slow write's statements are compiled before its view opens, which gives a plan for each table (`sql/src/workspace/passing`). The writer runs each other write as usual, and judges its effects before it keeps them.

- **An update or delete that judges each row by itself** is run again for just the keys that passers touched, on a later view, and its earlier effects on those keys are dropped. That is PostgreSQL's recheck under
  `READ COMMITTED`, but it also takes in rows that are new or have begun to match, so the result is serial. Rounds shrink, and such passers wait during the last.
- **An insert** reads only the keys that it writes. Passers' keys are compared with its own at the end. On a match it runs once more, and this time they wait.
- Anything else waits, as all did before. That includes a write that changes what the slow one scans. It once passed by counting as later, which [showed readers no serial order](bugs/slow_delete_is_not_serial.md).

We first meant to validate only at the commit. Knowing the plan ahead is better: a conflict that will last holds its writer at once, and does not waste a whole run first.

Dropping effects must not read a million of them again in the last round. Effects refer to their predecessors, so they are indexed once in chunks of 64, and only the chunks that are hit are encoded again.

## Traps

- The authorizer is silent about columns that `USING` or `NATURAL` match, and names a generated column without those that it reads.
- A redone delete must know of a passer's earlier delete of that key, or a peer's insert that knew of that one would outlive it. So each round keeps its view.
- **The later view also holds peers' transactions,** which we had taken for harmless, since nodes are not isolated from each other. An independent check showed one statement seeing half of a peer's transfer.
  So a round now also does the rows that peers have changed. If they have changed what it scans, the slow write starts again, and passers wait.
- A redone row must get the statement's time, but not its random seed, or it would get the first row's UUID.
- A passer that only overwrites a column needs no row done again, but an undo of the slow write must restore its value and not the view's. So the writer collects those values.

## Figures

Beside an update or delete of 150,000 rows, the longest acknowledgement went from 1.1–2.0 s to 6–42 ms in [three runs](fair-by-cost.md#figures), with the large write shown from a fork.
Passing by itself, while the writer still applied the rows, took that beside 250,000 from 3.2 s to 1.3–1.6 s, in one run on a busy machine. In none of these did a row have to be done again.

Beside `UPDATE t SET n = n + 1` of a million rows, one client incremented random rows of that table. In three runs on a busy machine, 1,300 to 1,800 of its writes passed in 4.8 to 5.7 s, and the sums were right.
Its longest waits were **179**, 58 and 75 ms.

## What is left

[Waits](waits.md) lets more writes pass. A subquery on the statement's own table counts as a scan of every column that the statement reads anywhere, since the authorizer does not say where it read them.
