# A node with the only right rows could leave

**Found by** an independent test, run by a model.

**How it showed.** Two nodes differed in a row, and both refused its table. The right one exited with 0, and could leave, which tells its operator to delete the directory.

**Cause.** Only stranded writes and damaged files counted as things that no peer will take.

**Fix.** A refused table counts too, until a side is chosen.

**Test.** `a_node_that_may_have_the_only_right_rows_does_not_leave_before_a_choice`.
