# A unique index on an expression had SQLite's meaning

**Found by** an independent test, run by a model.

**How it showed.** An index on `lower(email)`, `starts::date` or `doc->>'id'`, made on the PostgreSQL port, took two rows that PostgreSQL takes for equal.

**Cause.** The port did not read `CREATE UNIQUE INDEX` at all. It also let the expressions of other indexes through, since those change no answer.

**Fix.** It reads the statement like any index. Each term and the condition must then pass the audit for checks, and each column in them the rule for keys.

**Cost.** `lower(email)` needs SQLite's dialect, where it folds only ASCII. An index of an earlier release keeps SQLite's meaning, since nothing says which dialect it came from.

**Test.** `what_postgresql_would_compare_otherwise_cannot_be_unique` in `crates/meshrow/tests/postgres/indexes/unique.rs`.
