# Undoing a delete and then the insert lost a cut-off member's edit

**Found by** an independent test, run by a model. 0.4.0 has it too.

**How it showed.** A row was inserted, updated by a cut-off member, and deleted. The delete and the insert were undone. No repeat brought the row and its edit back.

**Cause.** A repeat dated the row from its latest cancelled insert, which was the undo of the delete. The edit was older, so it seemed to belong to an earlier row.

**Fix.** An undo deletes only what its target inserted, so the row dates from that target.

**Test.** `repeats_put_back_an_edit_of_a_row_whose_delete_and_insert_were_both_undone`.
