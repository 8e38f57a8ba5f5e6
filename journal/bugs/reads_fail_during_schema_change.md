# SELECT * failed beside a schema change

Found by an independent test of the PostgreSQL port, run by a model.

**How it showed.** `SELECT *` got "no such column" while another client added and dropped a column, and always in a repeatable read that had begun before an `ADD COLUMN`.

**Cause.** The `*` was written out for one schema, and ran on a snapshot with another.

**Fix.** The reader [notices that](commit_shifts_values_after_schema_change.md), and the session translates the statement again. A repeatable read moves to a newer snapshot if its
earlier reads still hold there. The session reads the schema from the file for this, because readers see a change just before the node announces it.

**Test.** `statements_that_are_valid_under_every_schema_do_not_fail_beside_changes` in the PostgreSQL suite.
