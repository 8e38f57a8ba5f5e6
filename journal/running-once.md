# A slow statement in a transaction block runs once

**In short.** Inside a PostgreSQL `BEGIN` block, a slow statement ran once for its client and again at the commit. The node now remembers its row changes, and reuses them unless its tables have changed meanwhile. Such a block takes about a quarter of the CPU that it did.

## Problem
On a starved machine the checker broke the promise `local`: a write that counts to 300,000 took 8.7 s at 1/16 of a CPU. On a lone
node it took 0.53 s in a `BEGIN` block, about three times as long as over HTTP.

We guessed that a query string runs several times too. It does not. There were two causes:

- **Each `+` was a slow call.** The translator writes `pg_arithmetic`, for PostgreSQL's overflow errors, and that copied its
  arguments to the heap. One run took 1.8 times as long as all of HTTP's.
- **A block ran the statement twice and a bit:** in its [rehearsal](postgres-transactions.md), on the writer for
  [a turn](slow-statements.md) of up to 120 ms, and then in full beside the writer.

## Options for the block
| Option | Outcome |
|---|---|
| Send a commit past the writer's turn if its rehearsal was slow | Kept. It saves the 120 ms, for peers' writes too |
| Commit the whole rehearsal's effects if none of its tables has changed | Rejected on reasoning: one quick statement on a busy table would void it |
| Cache subqueries that read no table | Rejected on reasoning: it would help the checker and nobody else |
| **Keep a memo of each slow statement** | Chosen |

A statement is slow if it takes 20 ms of CPU, and 0.1 ms more for each row that it changes. Its *memo* holds its effects, and hears of
every later commit. When the transaction runs again, those effects are made by key, unless a table that bears on the statement has changed.

A table also bears on it through the transaction's earlier statements, since those run again and may store other values. So changes
count from the start of the rehearsal, and not from the slow statement. `meshrow_members` changes without a commit, so a statement
that names it always runs again.

## Measured
The node's CPU in ms for an `UPDATE` whose subquery counts. Each is the range of three alternating runs of test builds, on a busy machine.

| Count | Route | Before | After | What changed it |
|---|---|---|---|---|
| 300,000 | HTTP | 165 to 180 | 125 to 170 | |
| | Query string | 282 to 338 | 242 to 255 | Arithmetic |
| | Block, rolled back | 215 to 238 | 120 to 138 | Arithmetic |
| | Block | 552 to 615 | 130 to 132 | Both |
| 1,500,000 | HTTP | 540 to 625 | 562 to 615 | |
| | Query string | 1,158 to 1,272 | 662 to 765 | Arithmetic |
| | Block, rolled back | 990 to 1,290 | 600 to 772 | Arithmetic |
| | Block | 2,205 to 2,492 | 625 to 680 | Both |

The shorter query string still costs two runs. It takes just over the writer's 120 ms, which is the worst length.

## What still runs more than once
- A statement whose tables others write. Judging by columns and keys, as [passing](passing.md) does, would be the next step.
- One with over 1 MiB of effects, or after 256 others, or when the node already keeps 16 memos.
- A checked read that needed no rehearsal, and a lone write that is tried out first to see whether its rows fit their types.
- The first 20 to 120 ms of any slow write that has no rehearsal, over HTTP too. Nothing shows beforehand that it is slow.
