# ROLLBACK TO kept the access mode

**Found by** an independent test that followed up other tests' leads, run by a model.

**How it showed.** A `READ ONLY` transaction could commit a write, and one that was read-only for a savepoint stayed so.

**Cause.** Savepoints did not record the mode, and it could be loosened at any time.

**Fix.** `ROLLBACK TO` and `RELEASE` restore it. As in PostgreSQL, `READ WRITE` and a new isolation level are refused after any query and in a savepoint, and so is `FOR UPDATE` in a read-only transaction.

**Test.** `access_modes_follow_savepoints_and_cannot_be_loosened_late` in `crates/meshrow/tests/postgres/shortcuts.rs`.
