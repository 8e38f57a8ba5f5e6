# Running a forced undo again deleted an edited row

**Found by** a review of what the manual called limits, by a model.

**How it showed.** A forced undo restored a row that an absent member had deleted. A client edited it. The repeat that the manual advises deleted it with the edit.

**Cause.** The repeat aimed only at the rows as they would be without the mistake, where the edit finds no row.

**Fix.** [The repeat is refused](../undo-keeps-what-stands.md), and with force it keeps and lists that row.

**What remains.** The repeat also keeps the row if the edit was made to its old copy, beside the absent member's delete. That delete should have won. `known_issue_a_repeat_keeps_and_lists_a_row_whose_old_copy_another_absent_member_updated_later` asserts this outcome.

No record of today can fix that. Say that the editor got the undo just before its edit, or just after it. The transaction is the same in both, since an update names no insert. Its history can be the same too, since that is sampled before the request runs. The first edit must keep the row, and the second should not. [Telling by stamps](../undo-keeps-what-stands.md#the-check) was tried, and lost an edit.

A fix needs the editor to record the most that each transaction saw, and a new question by which the undo asks for that. It has not been built. It would still keep the row once that history is lost.

**Test.** `a_repeat_keeps_the_edited_rows_that_an_absent_member_had_deleted` in `crates/meshrow/tests/node/history/repeats.rs`.
