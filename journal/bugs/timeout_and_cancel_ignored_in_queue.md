# A queued write ignored its timeout and cancel requests

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** Behind a slow write, an update with a timeout of 300 ms hung for 11 s, and then committed.

**Cause.** Both reached only a statement that was running.

**Fix.** The writer and the client race for one flag on the script. If the client sets it first, the writer will drop the script, so `57014` is true at once. Otherwise the statement is stopped and the client waits for the answer. Just dropping the reply would have left the outcome unknown. The other waits of a commit can be cancelled too.

**Test.** `a_write_that_waits_for_the_writer_can_time_out_or_be_cancelled` in `crates/meshrow/tests/postgres/options.rs`.
