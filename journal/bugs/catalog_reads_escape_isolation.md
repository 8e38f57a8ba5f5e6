# Reads of the catalog escaped a transaction's isolation

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** Two clients each locked a row, saw in `information_schema` that a column was missing, added it with `IF NOT EXISTS`, and multiplied a price by 100. Both committed, so 5 became 50,000. The same happened under `SERIALIZABLE`, and when they learnt of the missing column from an error after a savepoint. A `REPEATABLE READ` transaction also saw a migration's column without its row.

**Cause.** The commit checks reads by running them again. A query of the catalog runs on a database of its own, and a statement that names a missing column never runs. So neither left anything to check.

**Fix.** Wherever a read would be checked, such a lookup notes the schema's version, and the commit needs that version. The writer checks it as one more step. With DDL the planner does, and the voters refuse a plan for an old schema. A transaction that sees one moment also checks it at each lookup, and at each read after one.

**Cost.** The check is coarse. Any schema change gives such a transaction `40001`, even a change of another table. After a lookup, a serializable transaction's reads each fetch the schema's version too.

**Tests.** In the PostgreSQL suite's `lookups`: `a_migration_that_is_guarded_by_a_lookup_runs_once`, `ddl_without_rows_fails_if_a_checked_lookup_is_outdated` and `the_catalog_and_the_rows_are_of_one_moment`.
