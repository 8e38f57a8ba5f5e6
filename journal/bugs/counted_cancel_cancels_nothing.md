# A counted `pg_cancel_backend` cancelled nothing

**Found by** an independent test of the commands, run by a model.

**How it showed.** `SELECT count(*) FROM (SELECT pg_cancel_backend(pid) …) x` gave 1, and the statement ran on.

**Cause.** SQLite skips a subquery's column that nothing uses.

**Fix.** A call in such a subquery is refused.

**Test.** `monitoring::activity::postgres_clients_see_and_cancel_…`.
