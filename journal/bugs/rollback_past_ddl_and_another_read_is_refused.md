# ROLLBACK TO was refused after DDL and a read of another table

**Found by** an independent attempt to break the round's fixes, run by a model.

**How it showed.** `UPDATE; SAVEPOINT; CREATE TABLE; SELECT` from another table, and then `ROLLBACK TO`, got `0A000`. The last release took it.

**Cause.** Reads under a lock are checked at the commit even if their savepoint is rolled back. Any read after DDL was taken to need that DDL.

**Fix.** If every statement since the DDL names only tables and views that are the same at the savepoint, they are kept and checked without the DDL. Otherwise the refusal stays, also when it was a write that used the new table.

**Test.** `a_schema_change_can_be_rolled_back_past_reads_that_it_did_not_touch` in `crates/meshrow/tests/postgres/shortcuts.rs`.
