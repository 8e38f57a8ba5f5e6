# The status after a delete's reply could lack its marker

**Found by** running the project's own tests many times side by side.

**How it showed.** `the_tables_of_a_fork_that_has_pruned_its_own_writes_are_kept` failed in 1 of about 24 runs. It deletes a row and waits until
the status shows no markers. The status still had the count from before the delete, so the test went on before anything was pruned. No data was
lost. About a dozen other tests wait in the same way.

**Cause.** The writer counted markers and lost inserts after it had answered the batch's clients.

**Fix.** It counts them before it tells anyone of the commit.

**Test.** `the_status_after_a_deletes_reply_counts_its_marker` in `crates/meshrow/tests/node/deletes.rs`. It races the writer 500 times, and
without the fix it failed in 2 of 12 runs on a loaded machine.
