# A peer's delete left a row on one node

**Found by** the seeded test of transactions against plain SQLite, in 3 of about 6,300 new seeds. 0.4.0 has it. It was seen only with [lowered thresholds](../../docs/internals/testing.md#lowered-thresholds).
At the usual ones, 48 MiB of versions must build up with no pruning, as while a member is away.

**How it showed.** A node applied a peer's `DELETE`, and kept some of the rows.

**Cause.** A fork that restores a missing row notes its key as dead, and a preview does so for a moment with every row that it amends. That note names no delete, so the key's next insert is *bare*. A lookup for a
newer delete skips spilled runs that hold only bare inserts, since it would beat them all. It then found the old note in an earlier run, took the row for dead, and removed nothing.

**Fix.** A lookup that has skipped such runs, and finds the key dead, looks again in all of them.

**A wrong guess.** We first kept a preview's notes from spilling. That cured the first seed, and not the second, whose row really had been missing.

**Cost.** A second lookup for an insert or delete of a key whose tombstone has spilled.

**Test.** `a_row_that_was_restored_as_missing_can_be_inserted_and_deleted_while_versions_spill` in `crates/store/tests/store/workspace.rs`.
