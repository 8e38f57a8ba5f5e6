# A view compared a `TIMESTAMP` with the clock in UTC

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** A view with `expires > CURRENT_TIMESTAMP`, made in a UTC session, showed a reader in Tokyo rows that had expired up to
9 hours before. The view's own `SELECT` did not.

**Cause.** SQLite ran the view as it was written, and the check of new DDL judged the comparison by its author's zone alone.

**Fix.** That of [`current_date` in a view](postgres_differs_in_silence.md) covers it: a new view that uses the time or the zone is translated
where it is read. An older view must be created again.

**Test.** `definitions::a_view_has_the_transactions_time_in_its_readers_zone`, in the PostgreSQL suite.
