# A repeat kept a row that a cut-off member deleted

**Found by** an independent test, run by a model.

**How it showed.** One cut-off member deleted a row, and an undo restored it. Another cut-off member then updated its old copy. Both returned together, and the repeat kept the row and listed nothing.

**Cause.** An update with a later stamp than the undo counted as an edit of the restored row.

**Fix.** A repeat asks the update's node which row it had. History's sample of what a node held can be seconds old, so each entry now also names the newer inserts of the rows that it updated. If no update was made to the restored row, the repeat deletes it. Otherwise it keeps the row and lists it.

**Not chosen.** Deleting regardless would lose real edits of the restored row. The dependencies in the log would tell too, but the log is soon gone.

**Cost.** Each entry takes 2 to 9 more bytes, and about 17 for each insert that it names.

**Limit.** Before format 5, or if the update's node has left or lost that history, the row is kept and listed.

**Tests.** `a_repeat_deletes_a_row_again_whose_old_copy_another_absent_member_updated_later` and `a_repeat_keeps_and_lists_a_deleted_row_that_was_edited_after_it_came_back`. `known_issue_that_a_repeat_keeps_a_deleted_row_whose_updater_has_lost_its_history` shows the limit.
