# A view's `FOR UPDATE` was accepted and dropped

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** A transaction read a counter through a view that was created with `FOR UPDATE`. Another client added 10. The first stored what it had read plus 1, and committed. The counter was 1, where PostgreSQL gives 11.

**Cause.** SQLite has no locking clauses, so they are taken out of every statement. A query notes that it had one. A stored view had nowhere to keep that.

**Fix.** Such a view is refused with `0A000`, in both dialects. A query of the catalog also lost its locking clause, and now starts a lock as any other query does.

**Cost.** The clause must go in the query that reads the view. A view that an earlier release stored has no trace of it, so it still locks nothing.

**Tests.** `views::a_view_that_locks_rows_is_refused` and `lookups::a_migration_that_is_guarded_by_a_lookup_runs_once`, in the PostgreSQL suite.
