# Cancelling the oldest query cancelled others too

**Found by** an independent test, run by a model, on real processes.

**How it showed.** `SELECT pg_cancel_backend(pid) … ORDER BY query_start LIMIT 1` reported one, and cancelled three.

**Cause.** SQLite computes a row's columns before it sorts. It also merges a subquery in `FROM` into its query.

**Fix.** Such a query is refused with `0A000`. The error gives the form that works, with the limit in a subquery of `WHERE`.

**Test.** The test of the PostgreSQL port in `monitoring::activity`.
