# `schema apply | head` exited with 0 and applied nothing

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** If the reader of standard output left early, `schema apply` and `member retire` stopped before their work and exited with 0. If it left
a little later, they panicked after their work. By reading, `verify` could exit with 0 in the same way though copies differed.

**Cause.** Every command took a broken pipe for success. That suits only those whose whole work is to print.

**Fix.** Output that nobody reads is dropped, and the command goes on. Only `query` and `watch` stop when their reader leaves. It costs nothing.

**Test.** `a_reader_that_leaves_changes_neither_the_work_nor_the_status` in `crates/meshrow/tests/cli.rs`.
