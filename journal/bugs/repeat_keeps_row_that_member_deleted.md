# A repeat keeps a row that a cut-off member deleted

**Found by** an independent test, run by a model.

**How it showed.** One cut-off member deleted a row, and an undo restored it. Another cut-off member then updated its old copy. Both returned together, and the repeat kept the row and listed nothing.

**Cause.** An update with a later stamp than the undo counts as an edit of the restored row.

**Open.** An update does not record whether its node had seen the undo. Deleting regardless would lose real edits of the restored row. No fix has been tried.

**Test.** `known_issue_that_a_repeat_keeps_a_deleted_row_that_another_absent_member_updated_later`.
