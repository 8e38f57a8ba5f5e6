# A migration ran twice if its guard was a statement that succeeded

**Found by** an independent test of [an earlier fix](catalog_reads_escape_isolation.md), run by a model. 0.4.0 has it too.

**How it showed.** Two clients each saw that a column was missing, added it with `IF NOT EXISTS`, and multiplied a price by 100. Both committed, under `SERIALIZABLE` or behind a row lock. They had looked at the columns of `SELECT * FROM t LIMIT 0`, or had tried an `ALTER` and rolled it back to a savepoint.

**Cause.** The translator spells out a `*`, so the read gives the same result after a column is added. DDL that was rolled back left nothing to check.

**Fix.** Where reads are checked, DDL gets `40001` if it names a table whose columns have changed since the transaction read it. DDL that is rolled back counts as a lookup.

**Cost.** The first check applies even if the read had no `*`. After the second, any schema change gives `40001`.

**Still open.** A transaction that runs no DDL on the table can commit a write that relied on the old columns. Counting every `*` as a lookup would fail ordinary transactions at each schema change. No finer check has been tried. Ask `information_schema` instead.

**Tests.** In the PostgreSQL suite's `lookups`: `a_migration_that_is_guarded_by_a_statement_which_succeeds_runs_once` and `known_issue_that_a_write_without_ddl_can_rely_on_outdated_columns`.
