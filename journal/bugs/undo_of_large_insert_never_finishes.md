# The undo of a large insert never finished

**Found by** an independent test, run by a model.

**How it showed.** With `--history-mb 16`, the undo of 100,000 inserted rows was written, but it and every repeat got `unknown_outcome`. 0.4.0 answered 200 with a note.

**Cause.** The rows that the undo deleted were too large for the history. The check for overwritten edits demanded them, even with no other writer, and each of its errors said to ask again.

**Fix.** The check needs old values only to bring back a row that the undo deleted. It takes those from the transaction that inserted the row. If a repeat needs history that is gone, it gets `token_expired`, which says that the edits cannot be put back.

**Test.** `an_undo_finishes_though_the_rows_that_it_deleted_are_too_large_to_keep`.
