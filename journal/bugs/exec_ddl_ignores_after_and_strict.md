# exec ignored its flags with DDL

**Found by** an independent test of the SQL interface, run by a model.

**How it showed.** `exec --after T 'DROP TABLE …'` did not wait, and `--strict` confirmed nothing.

**Cause.** Only the key and the timeout were passed on.

**Fix.** All are passed on, since [migrations now take them](strict_ignored_for_ddl.md). An older node refuses them.

**Test.** `exec_drops_no_words_and_no_flags` in `crates/meshrow/tests/cli.rs`.
