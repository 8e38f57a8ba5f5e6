# exec dropped the statement after a BEGIN without a semicolon

**Found by** an independent test of the SQL interface, run by a model.

**How it showed.** A script that archived rows and then deleted them only deleted them. `BEGIN READ ONLY` was dropped in the same way.

**Cause.** The whole first and last statements were left out if they began with `BEGIN` and `COMMIT`.

**Fix.** They are left out only if they have no other words than those that ask for nothing. Otherwise nothing is run.

**Test.** `exec_drops_no_words_and_no_flags` in `crates/meshrow/tests/cli.rs`.
