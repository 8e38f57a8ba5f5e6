# A column's name switched the checks of DDL off

**Found by** an independent attempt to break the fix, run by a model.

**How it showed.** On the PostgreSQL port, a table with `CHECK (code LIKE 'A%')` was accepted if it also had a column named `datetime`, `blob`, `strict` or `virtual`. It then stored `'a'`, which PostgreSQL refuses.

**Cause.** Those words marked a statement as only SQLite's wherever they stood.

**Fix.** They count only as a type or an option, and not where a name or a value starts.

**Test.** `ddl_is_refused_only_where_sqlite_would_read_it_otherwise` in `crates/meshrow/tests/postgres/meanings.rs`.
