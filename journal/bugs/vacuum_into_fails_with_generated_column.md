# SQLite 3.40 could not copy data.db with VACUUM INTO

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** With a table that has a generated column and a `CHECK`, as each typed column has, the manual's command failed with `table vacuum_db.t has 3 columns but 4 values were supplied`.

**Cause.** The fault is in that SQLite. It leaves `CHECK`s out when it opens a file that it may only read, so the copy's table differs from the original's. Its slower way to copy then cannot handle generated columns.

**Still open.** Meshrow's code is unchanged: other programs must not be able to write `data.db`. Opening it read-write, by a URI or with `ATTACH` failed alike. A backup is a writable file, and the same command copies that, so the manual now says so.

**Also tried.** `PRAGMA ignore_check_constraints` in the reader changes nothing, and its `.clone` fails on such a table too.

**Rejected.** The only fix on our side is to keep such a table's `CHECK`s out of the file, which we did not build. A copy would then lack them, and a fleet founded from it would take any value in a typed column.
Triggers cannot stand in for them, since a trigger before an update makes SQLite compute generated columns from NULLs. We would trade a clear error, which has a way around it, for silent faults.

**Tests.** `a_backup_gives_a_writable_copy_of_a_table_with_a_check_and_a_generated_column`, in the node suite, runs the manual's steps.
`known_issue_that_an_old_sqlite_cannot_vacuum_a_table_with_a_check_and_a_generated_column` shows the fault, and is expected to fail.
