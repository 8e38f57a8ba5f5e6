# A result column was named after the rewritten SQL

**Found by** an independent test of the SQL interface, run by a model.

**How it showed.** `SELECT at > :t` gave a column called `at >  pg_time_bound(:t, 1184)`.

**Cause.** SQLite names a result after its text, which the converter had changed.

**Fix.** A result whose text changes gets its old text as an alias, in subqueries, views and `RETURNING` too.

**Tests.** `spellings::whatever_sqlite_compiles_can_be_read_and_still_compiles` and `spellings::a_statement_gives_…` compare the names, in the schema suite.
