# A program with an older SQLite computed other generated values than the node

**Found by** an independent test, run by a model, that started from other systems' bug reports.

**How it showed.** SQLite 3.40 read NULL from `region AS (json_extract(meta, '$.région'))` where the key was written with an escape, and 15 digits
from `label AS ('w=' || weight)`. The node gave the region, and 17 digits.

**Cause.** A reader computes virtual columns and views with its own SQLite, and versions differ.

**Fix.** Planning has a list of what all versions compute alike, and follows which operands may be fractions or text. A new table stores each generated column that is outside the list,
unless it says `VIRTUAL`. Every reader then gets the node's value.

**What cannot be stored.** SQLite cannot add a stored column to a table with rows, and a view stores nothing. For those and for indexes, the reply names the version that a reader needs.

**Rejected.** Refusing them would end `ADD COLUMN v AS (meta ->> 'v')` and `sum()` in views, also for fleets in which nothing reads the file. Wrapping them in a function that old versions
lack would break readers whose values were all right. A list of known differences would miss the unknown ones.

**What comparing found.** Random expressions, read by SQLite 3.40.1, showed that our first list was too long. `replace` with an empty pattern, `substr`, and a `CASE` that compares text with a fraction
also differ. Once the first two were out, 3 of 24 runs of 400 failed: one for the third, and two for a negated real in an integer column. SQLite [does not convert -2^63 consistently](../../docs/sql.md#limits), so the test now compares only its value.

**Tests.** Those of `readers` in the schema suite.
