# A write that a follow-up had put back could not be undone

**Found by** an independent test, run by a model.

**How it showed.** An undo overwrote an update, and its follow-up put that back. Undoing the update then wrote nothing, and listed the row as written by the follow-up.

**Cause.** The first undo and its follow-up counted as later edits. Members did not tell each other which transactions were follow-ups.

**First fix.** From format 5 on, a member lists its follow-ups with its undos. In a row that the target only updated, later follow-ups and the undos that they mend are no rivals. The writes that they copied still are. The new undo's own check passes over them too, or they would hide a third member's edit.

**What that left.** Rows that the target inserted or deleted, and its updates of a row that the first mistake deleted. We worked through ignoring follow-ups in every row, and did not build it. If the first mistake was a delete that the target had not seen, that delete would decide the row, and the undo would remove a row that should stay.

**Cost.** In format 5, an answer about undos also holds follow-ups.

**Fix.** [Undo was rebuilt](../undo.md), and the first fix went. What an undo wrote no longer counts as an edit, and there are no follow-ups.

**Tests.** `an_update_that_a_repeat_put_back_can_be_undone` and `an_insert_that_a_repeat_put_back_can_be_undone`.
