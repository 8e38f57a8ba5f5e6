# Every duplicate was blamed on the primary key

**Found by** an independent test, run by a model.

**How it showed.** A duplicate in a `UNIQUE` column gave drivers the constraint `hostnames_pkey`.

**Cause.** The name was always the key's.

**Fix.** SQLite's message is matched against each unique key, and the name is left out if that does not settle it. That alone gave a second wrong answer: SQLite checks the newest index first, so a repeated row was blamed on its address. The edit `order-of-unique` checks the key first and then the oldest, as PostgreSQL does.

**Test.** `a_duplicate_names_the_constraint_that_postgresql_would` in `crates/meshrow/tests/postgres/indexes/unique.rs`.
