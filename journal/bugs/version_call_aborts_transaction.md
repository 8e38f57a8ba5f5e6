# `SELECT version()` made a transaction fail at any schema change

**Found by** an independent test, run by a model. [An earlier fix](catalog_reads_escape_isolation.md) caused it, and no release has it.

**How it showed.** A read-only `REPEATABLE READ` transaction asked for `version()`, `current_user` or a row of `pg_type`. After another client's `CREATE TABLE`, its next read got `40001`.

**Cause.** Every query of the catalog counted as a lookup in the schema.

**Fix.** A query counts only if one of its tables or functions reads the schema.

**Test.** `only_a_call_that_reads_the_schema_is_a_lookup`, in the PostgreSQL suite's `lookups`.
