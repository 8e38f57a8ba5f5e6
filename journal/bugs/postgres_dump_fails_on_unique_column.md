# A dump for PostgreSQL loaded nothing if two unique values were one there

**Found by** an independent test, run by a model.

**How it showed.** `{"a":1}` beside `{"a":1.0}`, or `1` beside `'1'`, failed the index and so the whole transaction.

**Cause.** The dump tried an index only if its expression might fail.

**Fix.** Unless PostgreSQL is sure to keep the values apart, the dump tries the unique index, and falls back on a plain one with a warning and a note.

**Test.** `postgresql_gets_every_row_though_two_unique_values_are_one_there` in `crates/meshrow/tests/postgres/dump_cases.rs`.
