# ROLLBACK TO forgot reads under a lock that still stood

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** Two clients locked a customer, counted its seats in a savepoint that they then rolled back, and both took the only seat.

**Cause.** Below `SERIALIZABLE`, a rollback dropped every later step, though the client had seen their results under an older lock.

**Fix.** A savepoint records the locks that are held. If there are any, its steps are set aside between two marks, and the commit runs, checks and undoes them: always after `FOR UPDATE`, and after an update only under contention. Locks that were taken in the savepoint end with it.

**Test.** `what_was_seen_in_a_savepoint_counts_while_an_older_lock_stands` in `crates/meshrow/tests/postgres/shortcuts.rs`.

**Cost.** Such steps count towards the transaction's size. Under a lock, rolling back DDL that a checked read has followed is refused.
