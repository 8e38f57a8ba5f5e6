# A program with an older SQLite computed other generated values than the node

**Found by** an independent test, run by a model, that started from other systems' bug reports.

**How it showed.** SQLite 3.40 read NULL from `region AS (json_extract(meta, '$.région'))` where the key was written with an escape, and 15 digits
from `label AS ('w=' || weight)`. The node gave the region, and 17 digits.

**Cause.** A reader computes virtual columns and views with its own SQLite, and versions differ.

**Fix.** Planning has a list of what all versions compute alike, and follows which operands may be fractions or text. A new table stores each generated column that is outside the list,
unless it says `VIRTUAL`. Every reader then gets the node's value.

**What cannot be stored.** SQLite cannot add a stored column to a table with rows, and a view stores nothing. At first the reply only named the version that a reader needs,
which left the wrong value in place. Now the file's copy of such an expression has *guards*. Each doubtful operation is wrapped in a `CASE` that raises an error if the reader is older and the operands
are ones on which versions differ. So an old program still reads ordinary rows. The catalog has no guards, and they are taken out of the file around each schema change.

- A generated column cannot call `sqlite_version()`, so a guard tells an old reader by a constant that it computes otherwise, such as `date('2000-01-01 24:00')`. That is false on the node, which therefore computes none of the rest.
- A guard inside a view could hide an index or a collation from the node. Such a view gets one guard around the whole, and no old program can read it.
- An index needs none, since it holds the node's values.
- What an earlier release created gets its guards [after the upgrade](old_views_mislead_readers_of_the_file.md).

**Rejected.** Refusing them would end `ADD COLUMN v AS (meta ->> 'v')` and `sum()` in views, also for fleets in which nothing reads the file. Wrapping them all in a function that old versions
lack would break readers whose values were all right. A list of known differences would miss the unknown ones, so an operation that we have not compared always fails.

**What comparing found.** Random expressions, read by SQLite 3.40.1, showed that our first list was too long. `replace` with an empty pattern, `substr`, and a `CASE` that compares text with a fraction
also differ. Once the first two were out, 3 of 24 runs of 400 failed: one for the third, and two for a negated real in an integer column. SQLite [does not convert -2^63 consistently](../../docs/reference/limits.md), so the test now compares only its value.

**Tests.** Those of `readers` and `guards` in the schema suite. One has SQLite 3.40.1 read 300 random expressions on 74 rows each, and allows only the node's value or an error.
