# A column that was added beside a large update deleted rows

**Found by** an independent test, run by a model. Release 0.4.0 has it.

**How it showed.** One node ran a large `UPDATE` beside small ones, and another added a column to that table. The rows that the small writes had changed vanished from the first node, which stayed healthy. `DROP COLUMN` did the same. A drop together with an add moved values into the wrong columns instead.

**Cause.** A large write runs on a fork of the file. Rows that others change meanwhile are copied from the live file into the fork, and done again. They were copied as lists of values, with no word of their columns, and the fork had yet to make the schema change. Setting a row deleted it first, and then skipped the insert in silence if the lengths differed.

**Fix.**

- A copied row carries its catalog, and the fork refuses it unless both define the table alike. That is checked for each row, since a change can come between two lots. Previews use the same code.
- A refusal drops the fork. The write gets a new one after its last round.
- Setting a row fails, before it deletes anything, if the length or the key is wrong.
- Every merge, of a transaction or of a snapshot of changes, fails at a table or column that its schema has yet to get. It used to skip those like dropped ones.
- No fork is shown if its schema's version is not the expected one, or if an update in it has missed a row that its versions call live.

**Considered.** Comparing the whole schema's version for each row. Then each `CREATE INDEX`, and each change to another table, would cost a large write its fork.

**Cost.** A large write whose table is altered beside it may merge its rows twice. Each merged row change has its columns' ids compared with one number.

**Tests.** `crates/disk/tests/disk/altered.rs` adds and drops columns beside a large write. `crates/store/tests/store/misfits.rs` has each kind of mismatch. The checker finds the bug when it is planted as `rows-without-schema`. [Another entry](lost_rows_go_unnoticed.md) is about the nodes that were damaged already.
