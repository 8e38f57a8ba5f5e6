# An upsert that changed no row locked nothing

**Found by** an independent test of the PostgreSQL port, run by a model, as a lead.

**How it showed.** Two transactions each ran `ON CONFLICT DO UPDATE … WHERE false` on one row, counted its children and added one. Both committed, where PostgreSQL makes them take turns.

**Cause.** Contention is found from the rows that a commit writes and the tables of its locking reads. This statement left neither trace.

**Fix.** An upsert with a condition counts as a locking read if it changed fewer rows than it offered, or if that number is not known. One that is sent together with other statements and their commit marks its table as locked.

**Cost.** Such transactions, and their rivals, can now get `40001` when something that they read has changed.

**Test.** `an_upsert_locks_a_row_that_its_condition_leaves_as_it_is` in `crates/meshrow/tests/postgres/shortcuts.rs`.
