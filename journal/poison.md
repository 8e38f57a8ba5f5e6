# When an agreed change cannot be applied

## Problem
A node can turn down neither a peer's row nor an agreed schema change, so the [schema rules](schema-rules.md) must foresee every
way in which SQLite can object. Version 0.1.0 depended on that, and three holes each halted a whole fleet:

| Hole | The wrong guess |
|---|---|
| A `CHECK (json_valid(meta))` written on another column vouched for an index, and went when that column was dropped | That a constraint lasts as long as the column that it reads |
| `json_valid(m, 10)` passes a blob on which `m -> 'a' ->> 'b'` raises | That valid binary JSON is safe to read |
| A key of 1,000 columns made the peers' own `WHERE` too deep to compile | That our generated SQL has no limits of its own |

The rules now close these. But fleets already have such schemas, and the next hole would halt them again.

## What gives way
These were compared by reasoning, and only the last was built.

| Option | Outcome |
|---|---|
| Hold the transaction until someone drops the index | Deadlock. The decree comes after the bad write in its own origin's order, so the nodes that need it cannot take it |
| Skip the transaction | Which of two updates fails depends on their order, so nodes diverge |
| Keep the merged row in a side table | Converges, but readers see part of a transaction, and snapshots, the audit and pruning must all learn of it |
| Make the functions give NULL for an error | Stock SQLite would find the index corrupt, and a value that is too long fails outside any function |
| Drop the index locally, then agree on that | Needs a majority, and discards the user's index for one bad row |
| **Store the row, and suspend what is computed from it** | Chosen. Stored values never differ between nodes |

"An index is suspended exactly while its table has a row that it raises on" is a function of the rows and the schema. So nodes reach
the same outcome in any order without a message, and the index returns by itself once the row is corrected. The state is the index's
text in `sqlite_schema`, so it is in every snapshot and backup, and stock SQLite reads it rightly.

A generated column cannot be suspended, since NULL in every row would be a wrong answer. It is left out for the one write instead.
A virtual column then raises when that row is read, as it does in stock SQLite after `ADD COLUMN` over a bad value.

We expected to need a savepoint around each row, and do not: SQLite undoes a statement whose function fails. So the cost on the usual
path is one read of the schema's version for each commit.

| On one node, with an optimised debug build | |
|---|---|
| That read | 820 instructions, 1% of a one-row commit |
| Suspending an index on 1M rows, with the bad row last | 0.5 s |
| A one-row commit while it is suspended; otherwise | 26; 13 µs |
| Building it again | 0.7 s |

The times are from one run on a busy machine, with the file in memory.

## What the random test found
| Schemas | Finding, each once in thousands of seeds |
|---|---|
| Under the rules | `ADD COLUMN … DATETIME DEFAULT '-9223372036854775809'` reads as a real in old rows, and becomes an integer when an update writes the row again. Nodes that took an update before and after the change differed for good. The trial of a default now includes an update |
| Without them | We looked for the row to blame with a `SELECT` of the index's expressions. But `date('now')` raises only in an index, so no row was found and the index never came back. Rows are now tried on a copy of the table |
| Without them | A `BEFORE UPDATE` trigger of ours, against `UPDATE OR IGNORE`, made a peer's update fail. For such a trigger SQLite computes generated columns with NULL in the columns that it does not read. The trigger is gone |

With these fixed, 10,000 seeds pass under the rules (102,000 schema changes and 365,000 transactions), and 10,000 without them.

## What still waits
A transaction that fails for any other reason is not applied. Health names it, other origins go on, and it is tried each time that it
comes. We know two such reasons: too little memory, and concurrent updates that merge into a row of over 1 GB. A schema change that
fails on an empty table is held too, and not skipped: its proposer rehearsed it, so only another version of the program can fail so, and
skipping it would let schemas diverge.

The first version replaced the whole row after any error. With a `UNIQUE` index planted from outside, that deleted another row. Now the
row is replaced only if something is found that cannot be computed for it.

## The oldest reader
SQLite parses the whole schema when it opens a file. We name 3.40, and read the bundled grammar for what is newer. The surprise was
depth: its parser holds 100 symbols, so 33 nested calls make a file unreadable. Bundling a second SQLite to ask would be exact and
heavy. A short estimate of the parser's stack does instead, and a test feeds the deepest DDL that it accepts to the real 3.40.
An unknown function does not stop the file from opening, but a known one with another number of arguments does.

## Rows without a key
`INSERT OR IGNORE` skips a row whose key is NULL before any `AFTER` trigger runs. Rewriting it as `ON CONFLICT DO NOTHING` would change
what it does for other constraints, and a `BEFORE` trigger on every table would slow every peer's inserts. So a table gets that trigger
when a client first uses `OR IGNORE` on it. The same trigger covers the `CHECK`s that hold typed columns to their stored form, which had
made `OR IGNORE` drop a row for a UUID without dashes. Such a one-row commit takes 95,000 instructions where a plain insert takes 84,000, and took
113,000 before the statement that makes sure of the trigger was cached.

Correcting 20 of 5,000 bad rows, one at a time, in a table of 300,000 took 6.6 s and held other writes for up to 1.5 s, since each
correction searched from the first row. Going on from the corrected row takes 0.16 s (one run each, on a busy machine).

## Appendix: the rules in detail

The manual gives the ordinary case. These are the exact rules and limits, as of commit 93108e8.

### If an expression fails all the same

A schema from version 0.1.0 can have an expression that fails on some row. Every node stores that row, replication and
schema changes go on, and `meshrow status` names the index or column, the row's key and the error.

| What fails | Meanwhile |
|---|---|
| An index | It is empty and no query uses it. Results stay right, and `INDEXED BY` it is an error. |
| A virtual column | Reading it in that row is an error. |
| A stored column | It is NULL in that row. |

Correct or delete such rows on any node, and every node builds the index again by itself. Or drop the index or the column.
