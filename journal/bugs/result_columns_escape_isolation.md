# A migration ran twice if its guard was a statement that succeeded

**Found by** an independent test of [an earlier fix](catalog_reads_escape_isolation.md), run by a model. 0.4.0 has it too.

**How it showed.** Two clients each saw that a column was missing, added it with `IF NOT EXISTS`, and multiplied a price by 100. Both committed, under `SERIALIZABLE` or behind a row lock. They had looked at the columns of `SELECT * FROM t LIMIT 0`, or had tried an `ALTER` and rolled it back to a savepoint.

**Cause.** The translator spells out a `*`, so the read gives the same result after a column is added. DDL that was rolled back left nothing to check.

**First fix.** Where reads are checked, DDL gets `40001` if it names a table whose columns have changed since the transaction read it. DDL that is rolled back counts as a lookup.

**What that missed.** A transaction with no DDL could commit a write that relied on the old columns. Another independent test guarded its migration with `DELETE … WHERE false RETURNING *`, which was not noted as a read. We then tried each way to learn a table's columns. `COPY TO`, the description of a statement that never runs, and errors such as "3 values for 2 columns" all escaped too.

**Second fix.**

- A translation that spells out a `*` says so. The writer already compares each statement's schema with its own, and now treats this one as it does a `*` in SQLite's dialect. So the columns are checked exactly where the statement is, with no list to keep.
- Every error counts as a lookup, but for the classes that say nothing of the schema. The old list named the six codes that did.
- A statement that is prepared or described, and has not run by the commit, counts as a lookup. Counting each description would have failed the ordinary transactions of tokio-postgres and asyncpg at any schema change.
- At the default level, DDL gets `40001` if it names a column that has come or gone since the transaction read its table. In PostgreSQL, the read's lock would have kept the other client waiting. We first failed on any changed column, which refused two clients that dropped different ones.

**Cost.** A checked `*` gives `40001` if a column of a table in its statement changes before the commit.

**Tests.** In the PostgreSQL suite's `lookups`: `a_transaction_cannot_commit_on_columns_that_have_changed_however_it_learnt_them` and the two after it, and `a_migration_that_is_guarded_by_a_statement_which_succeeds_runs_once`.
