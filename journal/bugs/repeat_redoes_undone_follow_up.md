# A repeat wrote again a follow-up that had been undone

**Found by** an independent test, run by a model.

**How it showed.** A repeat put an edit back, and the operator undid that write. The next repeat put the edit back again.

**Cause.** The follow-up and its undo cancelled out, so the edit looked as if it had never been put back.

**Fix.** In the rows of an undone follow-up, the edits that it knew do not count again. Keeping it as a rival instead would hide the newer edits of a member that returns later.

**Test.** `a_repeat_does_not_redo_a_follow_up_that_was_undone_but_puts_back_newer_edits`.
