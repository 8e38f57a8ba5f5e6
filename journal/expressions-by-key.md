# Expressions, `RETURNING` and open transactions by key

**In short.** One-row writes that called a function, or met a default that reads the clock, had become about 15% slower than in 0.3.0. The node now [finds their rows by key itself](by-key.md), and asks SQLite only for the expression's value. It does the same for `RETURNING`, and inside a `BEGIN` block. That halved the CPU of such a block, but inserts and updates with a function still take the writer longer than in 0.3.0.

## Options

| Option | Verdict |
|---|---|
| Make the path through SQL cheaper | Its profile is flat: no function has over 6% |
| Write SQLite's functions again in Rust | Each would be a second place for bugs |
| **Give SQLite each expression as a query of no table** | Chosen. It runs in the usual sandbox, with the usual limits |

A column becomes a parameter, which has no affinity or collation. Where the expression compares it, it gets a cast, and the value must already have that type. Tables with a collation are left to SQLite.

A transaction's statements must draw the same random numbers on either path. So only one expression of a statement may draw any.

## Open transactions

Each statement used to go to another thread, and run in a private copy of the file's pages. A statement by key only reads, so it now runs on a reader's connection, on the client's own thread. The transaction remembers hashes of the keys that it has changed. A statement that meets none of them runs alone. Otherwise up to 32 earlier statements are worked out again, and beyond that the old way takes over. The commit goes by key too.

## Figures

`experiments/client-writes/shapes`, with 96 clients, uneven keys, 170,000 rows and files in memory. The programs took turns, three times, on 12 cores of a busy Xeon. **Only 0.3.0 had link-time optimisation,** and no run on a quiet machine was made. Rates differed by a third from run to run, so these are µs of CPU for a write.

| On the writer | 0.3.0 | 1135f295 | After |
|---|---|---|---|
| HTTP, a function | 19, 21, 21 | 34, 32, 24 | **30, 29, 27** |
| HTTP, `RETURNING` | 23, 23, 23 | 27, 29, 28 | 21, 20, 21 |
| HTTP, a default of the time | 20, 21, 22 | 27, 28, 28 | **22, 25, 25** |
| HTTP, by an index, so still through SQL | 25, 27, 29 | 32, 31, 31 | **30, 31, 32** |
| PostgreSQL port, `RETURNING` | 21, 21, 21 | 30, 29, 29 | 20, 20, 21 |
| The same, a default of the time | 20, 20, 20 | 25, 25, 25 | **22, 23, 24** |
| `BEGIN`, an insert and `COMMIT` | 30, 27, 26 | 36, 44, 37 | 37, 26, 31 |
| That, on the whole node | 316, 304, 309 | 241, 253, 235 | 142, 129, 124 |

**The function shows no gain above the noise,** though a profile shows that it runs by key. It was the first shape after the rows were loaded. In another run a plain update came first, and was as far behind 0.3.0: 25 µs against 19. So we suspect each row's first lookup in [the load's run of versions](own-writes.md#the-regression), but have not shown it.

## What failed

- **The comparison with SQLite passed on its usual seeds, and failed on others.** SQL refuses a blob for a JSON function even if no row matches, and the new path did not.
- **A limit of 2 ms by the clock sent long transactions back to the old way.** On a busy machine one pause is enough. A gap now counts for at most a quarter of the limit.
- **`RETURNING *` was declined for any JSON column,** whose translation compares `typeof` of it. A whole argument of such a function needs no cast.

## What is left

Time these on a quiet machine, with equal builds, and against PostgreSQL. Then find why a row's first update is slow. A read of a transaction's own writes still takes the old way.
