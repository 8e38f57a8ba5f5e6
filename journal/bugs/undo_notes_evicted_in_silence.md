# Only 64 undos could be finished

**Found by** an independent test, run by a model.

**How it showed.** After 70 undos while a member was down, the repeats of some succeeded and left its edits overwritten.

**Cause.** The node kept at most 64 notes of unfinished undos, and an undo without a note counts as finished.

**Fix.** A note stays until its undo is finished or its transaction's history has expired. A repeat is refused by then.

**Cost.** `history/runs` is rewritten at each undo, and grows by about 20 bytes for each origin and unfinished undo.

**Test.** `the_note_of_an_unfinished_undo_stays_until_its_transaction_expires`.
