# On typed columns of 0.1.0, an index missed rows and an insert doubled a key

**Found by** a review of the PostgreSQL port, by a model.

**How it showed.** `id = '…'` missed a UUID that was stored in mixed case, and `at = '2027-01-05'` missed `2027-1-5`. Inserting a time that was
stored with `+09:00` made a second row.

**Cause.** Those columns hold any spelling. To use the index, a statement looked up only a list of the usual ones.

**Fix.** All spellings of a value lie in a few hundred narrow ranges of text. A recursive query seeks them in order, and skips the empty ones.
A comparison of times also reads the ranges of unpadded months and days. Dropping the index, or reading the days around a time for each
insert, would have been simpler, and hundreds of times slower.

**Cost.** On such columns only, with 200,000 rows, in a test build on a busy machine:

| | Before | After |
|---|---|---|
| A lookup by UUID | 0.12 ms | 0.26 ms |
| A join of 2,000 UUIDs | 14 ms | 258 ms |
| A UUID that is second in its key, among 2,000 rows with the same first part | 0.16 ms | 8 ms |
| `COPY` of 5,000 rows, keyed by a UUID | 0.14 s | 0.56 s |
| The same, keyed by a `TIMESTAMPTZ` | 0.19 s | 2.6 s |

**Rarer spellings.** At first an insert still missed a leap second, a fraction that rounds up to the next second, a boolean such as `tRue`, and an offset that a zone
once had, such as `-00:44:30`. The first two now have ranges of their own, which about doubles their number for a whole second. A search for a boolean visits each
distinct value. For a time before 2007, the offsets come from the list of zones.

**Offsets of no zone.** An insert still missed a key with an offset such as `+00:07`. There are 115,199 offsets, so at first it also read the keys of the five days around its time.
That is only for a `TIMESTAMPTZ` key of 0.1.0. In a test build on a busy machine, an insert went from 1 ms to 2 ms with a key for each minute, and to 70 ms with 200,000 keys in those days.
It now reads only the 32 hours around its time, and parses no key whose offset is a whole hour under ten, since the narrow ranges find those. With a key for every two seconds, each ending in `+00:00`,
that took an insert from about 500 ms to 32. We tried a partial index of the keys that have an offset, and SQLite did not choose it. A copy of the table in a new one has no such cost.

**Tests.** `typed::an_index_finds_every_spelling_…` in the PostgreSQL suite, `upgrade_typed`, and those of `spellings` in the values crate.
