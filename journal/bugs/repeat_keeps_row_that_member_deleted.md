# A repeat kept a row that a cut-off member deleted

**Found by** an independent test, run by a model.

**How it showed.** One cut-off member deleted a row, and an undo restored it. Another cut-off member then updated its old copy. Both returned together, and the repeat kept the row and listed nothing.

**Cause.** An update with a later stamp than the undo counted as an edit of the restored row.

**First fix.** A repeat asks the update's node which row it had. History's sample of what a node held can be seconds old, so each entry now also names the newer inserts of the rows that it updated. If no update was made to the restored row, the repeat deletes it. Otherwise it keeps the row and lists it.

**Without that history,** as before format 5 or once the node has left, the row was still kept. The repeat then reads its own log. An update depends on its row's insert, unless an earlier transaction of its origin did, or its member has reported the insert as settled. If the log shows none of these since the insert, the update was made to an old copy.

**Not chosen.** Deleting regardless would lose real edits of the restored row. The log alone would not do, since it is soon gone.

**Cost.** Each entry takes 2 to 9 more bytes, and about 17 for each insert that it names.

**What that left.** If the history is lost, and the log lacks some of that origin's transactions since the undo or its disk may have been rolled back, nothing shows which row it had. The row is then kept and listed, since deleting it could lose a confirmed edit.

**Fix.** [Undo was rebuilt](../undo.md), and the first fix went. An undo is refused while members are away. A forced one that is run again deletes the row, whoever has updated it since. It is refused if that history is gone.

**Tests.** `a_repeat_deletes_a_row_again_whose_updater_has_lost_its_history` and `a_repeat_is_refused_if_neither_history_nor_log_has_a_write_that_it_needs`.
