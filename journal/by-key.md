# Statements by key, without the engine

**In short.** One node could take only 39,000 row changes a second, because every statement ran through SQLite. The node now works out for itself what a simple statement changes, if that names its rows by key. At any doubt it leaves the statement to SQLite. That gave up to 70,000 a second, where the target is 100,000.

## The problem

One origin stopped at 39,000 rows a second, and the target is 100,000. That leaves the writer 10 µs for a row, and it took 23. The profile was flat: no function had over 5% of the node.
SQLite's engine, its page cache, the capture triggers, a savepoint and the sandbox each took a little.

## Options

| Option | Verdict |
|---|---|
| Run small statements on other cores, and validate them at the commit | Not built. By reasoning: a view is at least a batch old, which is 1,200 rows at the target. With Zipf's keys about half of the transactions would meet a deploy of one of their services in that time. Each row would also go through the trees twice. [Slow writes](passing.md) do work so |
| **Work out the effects of simple statements ourselves** | Chosen |
| And fetch the pages of a transaction's statements side by side | No gain, so it is `experiments/client-writes/warm.patch`. The profile had suggested one, but four or five statements are too few to pay for working out their keys twice |

## The design

`sql/src/sql/keyed` reads inserts, upserts, and updates and deletes by a key or its first parts. Values are parameters, literals, sums of integers, and lookups by key in another table.

A second way to run SQL is a place for bugs, so it decides as little as it can:

- It only reads. Its effects go through the usual capture, and are applied as a peer's are. So it can decline at any point, and every error comes from SQLite.
- It takes a text only after SQLite has run it, and a value only if the column plainly keeps it as it is.
- SQLite judges `CHECK`s, strict types, generated columns and indexes' expressions, on an empty copy of the table in memory.

A seeded test compares its results, effects, old values and errors with SQLite's. That found at once that SQLite judges an upsert's new row even if it then does nothing.

## Figures

`meshrow bench --nodes 3 --node-cores 4,2,2 --rows 500k --write-on n0`, for 3 s in memory, alternating with the third release. The host was noisy, and another fleet ran on its other cores.

| | Rows a second, of 130,000 offered | CPU for a row at 20,000 a second, µs |
|---|---|---|
| The third release | 29,700, 35,100, 40,100 | 80, 83, 75 |
| All through SQL | 28,200, 34,100, 31,200 | 68, 75, 83 |
| **By key** | 52,500, 70,000, 39,000 | 69, 63, 80 |
| And with pages fetched side by side | 49,300, 36,700, 39,400 | 74, 69, 79 |
| That, without remembered conversions | | 75, 66, 70 |

**Both targets are missed:** 100,000 rows a second, and 25 µs. The gain is in the highest rate. At 20,000 rows a second none shows above the noise, where the writer wakes for every dozen rows or so.

`schema/src/normalise/recipes.rs` remembers what became of a statement's text, which spares lexing it again, and parsing it if its table has typed columns. Lexing left the profile, but these runs cannot show so small a gain, and have no typed columns.

One-row writes on the PostgreSQL port were not worked on. `crates/pg/bench/writes.sh` gave 0.41, 0.74 and 0.43 times PostgreSQL's rate with 1, 16 and 128 clients, once, on a busy machine.

## More forms

Almost every statement of the PostgreSQL port went through SQL, since arithmetic and casts are translated into calls, and conditions get parentheses. Those functions are our own and pure, so the plan now calls
the same Rust code as SQLite does. It also takes named parameters, `OR REPLACE`, `OR IGNORE`, and tests of other columns, which a compare-and-set needs. It decides a test only between two integers,
or between two texts that are no numbers in a table with no collation.

The seeded test has these forms, and passed on 500 further seeds. [The figures](commit-cost.md#changes) are with those of other changes.

An independent comparison of the two paths then found a fault that both shared. An integer column keeps the real `-0.0`, so a key of `0` has two spellings, and a write that respelt it told peers nothing.

## What is left

[Functions, `RETURNING` and open transactions](expressions-by-key.md) came later. While a slow write runs, all statements still go through SQL.
