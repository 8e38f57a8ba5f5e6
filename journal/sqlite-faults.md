# SQLite's own wrong answers

**The problem.** Independent tests, run by models, got three wrong answers that were SQLite 3.55.0's: two `OR` conditions dropped rows, `max()` gave another row's value, and `0 * -2.5` stayed a real in an `INTEGER` column. Our users cannot tell whose bug it is.

So we read the 198 commits to SQLite's library from 3.55.0 to 2 January 2027 (`8e7abfd06f`) by their messages, and about 50 by their changes. We wrote a case of our own for each that could reach a client, and ran it on 3.53.2, 3.54.1, 3.55.0, that trunk and a node of 0.5.0. On the node, 27 cases were wrong.

## The options

| Option | Outcome |
|---|---|
| Pin an older release | It mends a few cases. The rest are wrong in 3.53.2 and 3.54.1 too, which also lack months of other fixes |
| Pin a newer one | There is none |
| Switch optimisations off for each connection | There are switches for about a third. There is none for the plan for `OR`, for -0.0 or for window frames |
| Rewrite or refuse queries by their text | The fault with `OR` depends on the plan and looks through views. It would take a second SQL analyser, on every path |
| Keep a copy of SQLite's trunk in the repository | 9 MB of unreleased code, which also changes `sum()` and the authorizer, on which our triggers rely |
| **Edit the bundled source as it is built** | **Chosen** |

[`crates/sqlite/edits.toml`](../crates/sqlite/edits.toml) has the edits. We took the causes from those commits, and wrote the edits ourselves. Where we could, an edit only switches a shortcut off or refuses a query. The workspace knows that crate as `rusqlite`, so no connection can miss them, and an edit that no longer fits stops the build.

The price is that a fresh build compiles SQLite twice, since `libsqlite3-sys` tells where its source is only if it has built it.

We ran the parts of 3.55.0's own suite that cover queries on the edited source, with SQLite's assertions on. They pass, but for one case of its shell's `.dump`, which does not reach the library's queries.

## What was read

| Commit | Fault | Edit, or why there is none |
|---|---|---|
| `49141bf22b` | A subquery beside `OR` drops rows. `COLLATE` hides an aggregate | `subquery-beside-or`, `aggregate-under-collate` |
| `7e00283a92` | `max()` of a sorted `WITH` query | `order-of-shared-with` |
| `002a9ab0b6` | -0.0 in a column of integers | `negative-zero` |
| `f2cdb6df7c` | A scalar subquery gives a row that `OFFSET` skipped | `offset-in-compound` |
| `6230f180ee`, `ea1159b021` | `(a, b) IN` a query with `EXCEPT` or `DISTINCT` drops rows | `row-in-compound`, `row-in-distinct` |
| `b1b913a4ec` | `min()` or `LIMIT` within `IN`, in another collation | `order-within-in` |
| `3de9c7818b`, `0ac7ab9596`, `e886c70c57` | An aggregate of an indexed expression loses its collation | `indexed-expression-in-aggregate` |
| `2a027e28b7` | A sort of very wide records splits groups | `wide-sort` |
| `7956863473`, `ded758b759` | `IN` on the `USING` column of a `FULL JOIN` | `merged-column` |
| `9aabaa0b51` | Such a join in parentheses drops rows | Refused by `using-in-parentheses` |
| `56383a8608` | `OR` before a `RIGHT JOIN` invents rows | `or-before-right-join` |
| `e3f7afeef6` | A condition on `EXCEPT` adds a row | `condition-on-compound` |
| `c9050970bd` | A correlated subquery loses a collation | `types-of-correlated-subquery` |
| `78f6968331`, `d702588c9c` | `GROUP BY` a constant, beside a window | `constant-group-beside-window` |
| `13c5b8269a` | A moving sum remembers a real that has left its frame | `moving-sum`. We missed it at first: see [its account](bugs/moving_sum_remembers_a_row_that_left.md) |
| `f267477e45` | `FILTER` in a frame that follows the row | `frame-that-follows` |
| `23f753e3a0`, `3dd3417a3f` | The first named window ignores its base | Refused by `first-window-with-base` |
| `6983525cf6`, `68e375825d` | JSON becomes a string, from an index or beside a window | `subtype-from-index`, `subtype-beside-window`. Through a subquery it may still be either, as in every SQLite |
| `e1ad308b34` | `jsonb()` gives two results for one text | `cached-jsonb` |
| `1be711c5ad` | `json_each()` reads freed memory | `argument-of-json-each` |
| `eb562fa8a7`, `38a4bb5154`, `31a332e001` | Odd arguments of dates, and exponents of 15 digits | `weekday-with-exponent`, `time-without-date`, `long-exponent`. |
| `9c488afe63` | `printf()` rounds twice, so a near tie can go up | `near-tie`. `round()` and the text of a real are unchanged, since each is right for the digits that the real shows |
| `0b2dd115a6`, `a1b17323b4` | `json_valid(x, 8)` passes a hand-made blob with a broken escape | `broken-escape` |
| `0afe1dadf8`, `f60106aeb0`, `7113a0429a`, `7dbbf7021b` | Skipped rows, and lost types | They need `ANALYZE` or `CREATE TABLE AS`. Staged, and right |
| `6aa7b4d277`, `318e80e8f8` | JSON's subtype in an index, and deep generated columns | Staged. The schema's rules refuse both |
| `1f7aae0fce`, `b95bb0a82c`, `974f0c66d7` | The authorizer misses `USING` and some subqueries | Grants and passing go by the statement's text for that reason |
| `fa46979a14`, `5c4b77afb7`, `59a3e7b626`, `762f91df87`, `5c0e98091a`, `e51167d4cd`, `8a76202d64`, `f4f1455ccf`, `78835f8ea1` | Faults of writes | Read only. They need `UNIQUE`, foreign keys, or triggers that write |
| `8e7abfd06f`, `42c971b623` | Virtual tables | Read only. Ours take neither `LIMIT` nor writes |
| `cb28ed859d` | A close can drop another thread's lock | Read only. It needs a moment at which no connection holds one, and the writer's always does |
| The rest | Damaged files, UTF-16, failed allocations, the C interface, speed | By their messages only |

## A second reading

A reader who had written none of this ran about 35,000 random queries on the edited and the unedited source, with SQLite's assertions on. Joins, `IN`, compounds and frames gave the same rows, and nothing crashed. Four things were wrong.

- **Three edits changed pure functions after all.** An index that 0.5.0 had built on `date(at, 'start of day')` no longer found its rows. For a while the dates in a schema kept their old values, which [only moved the fault](bugs/sqlite_functions_keep_old_answers.md).
- **JSON beside a window** still became a string if it came from `json_each()`, or from `max()` of a virtual column.
- **That edit lost a collation,** since a `CASE` has none. So `json_array(nullif(name, 'A'))` of a virtual `NOCASE` column became wrong.
- **The guard for `Inf` closed ordinary views** to older readers, such as `price * qty` with an index on it. A guard around that expression would cost the node its index. The older reader now first scans those columns for the text, which costs it one pass of the table for each query. The node skips that.

Ten of our cases were close to the tests in those commits but for their names. They now ask other queries, and each still goes wrong on the unedited source.

## Mending a function whose results are stored

Five edits change pure functions, whose old results an index or a stored column may hold. Today's rules keep `printf()` and the dates out of schemas, so this mostly concerns fleets with an older schema.

| Option | Outcome |
|---|---|
| Be right in queries, and keep the old values in a schema | Built for dates. The planner matches a query's expression with an index's by its form, so a search for the right value missed the row |
| Also forbid that match | Every such index would go unused. A generated column would still differ from its own expression |
| Give the old value in any statement that reads such a table | Creating an index would change an answer |
| Keep the old functions until format 6, and then rebuild all computed indexes | Every connection needs a flag that follows its snapshot, also those in memory. Every fleet would stop writing for the rebuild, on all nodes at once |
| **Be right at once, and look at each file as it opens** | **Chosen** |

Each of those edits adds to a counter of its thread when its answer may differ from the unedited one. Until the fleet reaches format 6, a node that opens its file, a snapshot or a backup evaluates the schema's expressions in one scan of each table that has any. Only if the counter moves does it rebuild that table's indexes and rewrite the rows that differ. So almost every fleet pays one scan for each start during the upgrade, and nothing later.

**What it costs a fleet that does hold such a value.** Until all nodes run this release, the two releases differ in that stored column, as they do in queries. A node of 0.5.0 that takes a whole file from a newer one gets an index entry that it would have computed otherwise. We did not test what it does on deleting that row. A program that reads `data.db` with an unedited SQLite computes the old value, and finds the right one in the index.

**Wrong guesses.** We took `%e` to round twice at few digits as well, but it cuts the first time. We also blamed a failing test on `NOT INDEXED`, which does work without a rowid.

## Costs

Milliseconds of CPU on 200,000 rows in memory, the least and most of five alternating runs on a busy machine.

| Query | Unedited | Edited |
|---|---|---|
| Compile and run a read by key, 20,000 times | 142 to 239 | 138 to 206 |
| A small join, 5,000 times | 89 to 116 | 86 to 134 |
| A sort | 246 to 375 | 247 to 324 |
| An aggregate of an indexed cast | 110 to 135 | 114 to 134 |
| A sorted `WITH` query that is read twice, and now does sort | 156 to 188 | 331 to 423 |
| `json_array()` of an indexed virtual column | 117 to 119 | 143 to 154 |
| Three `jsonb_extract()` of one text | 213 to 223 | 355 to 376 |
| `json_each()` of small documents | 99 to 104 | 135 to 141 |
| `OR` in an `ON` before a `RIGHT JOIN` | 1.6 to 2.2 | 1.5 to 2.0 |

Our first edit for the last took every plan for `OR` from such a join, and 432 ms.

## Stored zeros

Files of 0.5.0 may hold -0.0 in a column of integers. The edited SQLite converts it whenever it writes that row, and the page editor does not, so nodes would drift apart. Each node therefore converts them all as the fleet reaches format 6. That scan took 8 ms for 200,000 rows in memory, and writes wait for it once.

## The text `Inf`

From 3.55 on, SQLite reads that text as infinity, and older readers of the file read 0. Editing this out would only move the difference to newer readers. So from format 6 each place where a view reads a text as a number or a truth has a guard, on every view.

- **A wrong guess.** We assumed that a column of numbers converts the text, and changed the page editor to match. It does not. That makes the fault wider: a `REAL` column can hold `'+Inf'`, so plain `weight * 2` needs a guard too.
- **A second hole.** The guards told an older SQLite by a date that 3.54 already reads as 3.55 does, so 3.54 had no guards. They now test `'Inf' + 0` itself.

## At the next release of SQLite

Empty `edits.toml` but for `unknown-time`, `plan-beside-unique` and `order-of-unique`, and keep only the edits whose cases then fail. Mind `974f0c66d7`: the sandbox answers `SQLITE_IGNORE` for a trigger's `SELECT`, which becomes an error.
