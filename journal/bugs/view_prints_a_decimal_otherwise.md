# A view printed a decimal otherwise than PostgreSQL

**Found by** an independent attempt to break the fix, run by a model, with a new seed for the test of random views.

**How it showed.** `'v' || 1.50` in a view gave `v1.5`, and in PostgreSQL `v1.50`.

**Cause.** The audit knew that floats print otherwise, but not decimals, which SQLite takes for floats.

**Fix.** Such a view is refused, and so is one that compares a decimal with a string. The sum of a `bigint` prints alike, and is still accepted.

**Test.** `ddl_is_refused_only_where_sqlite_would_read_it_otherwise` in `crates/meshrow/tests/postgres/meanings.rs`.
