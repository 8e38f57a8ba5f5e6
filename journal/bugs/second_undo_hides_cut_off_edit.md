# Two undos of one cell hid a cut-off member's edit

**Found by** an independent test, run by a model.

**How it showed.** Two mistakes were undone, newest first, while a member was cut off. No repeat put that member's edit back.

**Cause.** Each undo counted as a rival of the other, and hid the edit. Reading showed that the mistake itself hid an older edit in the same way.

**Fix.** The check for overwritten edits ignores what the undo's plan ignores: the mistake, the later transactions that were undone, and their undos.

**Test.** `a_repeat_puts_back_an_edit_that_two_undos_overwrote_and_names_its_write` and `a_repeat_puts_back_edits_that_lost_to_the_mistake_but_revives_no_row`.
