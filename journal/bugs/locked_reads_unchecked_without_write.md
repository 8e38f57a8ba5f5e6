# Locked reads were not checked if no row was written

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** Two `FOR UPDATE` reads saw half of a transfer, and committed. A column was dropped after a locking read had found it empty, though another client had filled it meanwhile.

**Cause.** The commit returned early if there was no row write, and DDL alone went to a function that took no steps.

**Fix.** There is one commit, in `session/commit.rs`. Without changes it checks locked reads on a reader, and spares a serializable transaction without locks, which has seen one moment. DDL always brings its steps, which are checked behind the fence that holds until the vote is over.

Checking those steps after the DDL, as the commit did for transactions with rows, would not do: a read of a dropped column could never pass. So DDL that follows only reads ends a *stage*, and each stage is checked on the schema that it saw.

**Test.** `locked_reads_are_checked_though_no_row_is_written` and `a_read_between_two_schema_changes_is_checked_on_the_schema_that_it_saw` in `crates/meshrow/tests/postgres/shortcuts.rs`.

**Cost.** A transaction that locks and only reads can now get `40001`, and runs its reads twice. Each stage takes one private view at the commit.
