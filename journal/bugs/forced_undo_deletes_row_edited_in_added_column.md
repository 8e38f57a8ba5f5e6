# A forced undo deleted a row that was edited in an added column

**Found by** an independent test, run by a model.

**How it showed.** A row was inserted, a column was added, and a member set it and left the fleet. Once the log had moved on, a forced undo of the insert deleted the row, and did not list it.

**Cause.** Force compares values, but did so only in the columns that the insert had written. So did the guard of the undo's `DELETE`.

**Fix.** Both also compare the added columns with their first defaults.

**Test.** `a_forced_undo_keeps_an_inserted_row_that_was_edited_in_an_added_column`.
