# The rows of a migration brought a deleted row back

Found by an independent test that followed other tests' leads, run by a model.

**How it showed.** A PostgreSQL transaction created an index and inserted rows. During its `COMMIT` a peer inserted and deleted one of
those keys, and the row came back on both nodes.

**Cause and fix.** As for [a slow write](slow_write_revives_deleted_row.md), by a second path: `name_markers` read the live versions.
Both paths now open their view in one place, and pass their rows through one filter.

**Test.** `the_rows_of_a_migration_undo_only_the_deletes_that_their_view_held` in the disk's suite.
