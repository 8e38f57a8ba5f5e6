# A dump for PostgreSQL refused wide rows that fit

**Found by** an independent test, run by a model.

**How it showed.** One row with 400 short JSON values made the whole dump fail. 0.4.0 was right.

**Cause.** The dump refused a row by an upper bound on its size, which counted 24 bytes for many short values, and the longest header.

**Fix.** Short values and the header are counted exactly where their size is known. The dump fails only if a lower bound is too large. If only the upper bound is, it prints a note.

**Test.** `dump_cases::postgresql_gets_wide_rows_that_it_can_store`, in the postgres suite.

**Cost.** A row between the two bounds may fail in `psql`, which then loads nothing.
