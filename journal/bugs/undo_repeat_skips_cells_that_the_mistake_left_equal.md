# A repeat left edits lost where the mistake had changed no value

**Found by** an independent test, run by a model.

**How it showed.** A cut-off member set two weights to 50. Another node set both to 0, which one already was, and undid that. After the heal and the repeat, only the other was 50.

**Cause.** An undo writes only what differs, and a repeat looked only at what the undo had written. But the mistake's stamp beats an edit even where its value is the old one.

**Fix.** Once it has checked the undo and its follow-ups, a repeat judges the mistake's rows anew, as a first undo would. It does so only for rows in which a write that the undo did not know may have lost.

**Cost.** Each undo indexes the transaction's rows once more.

**Test.** `in_every_short_history_an_undo_and_its_repeat_equal_an_undo_that_knew_all` runs 12,096 histories. It compares each with an undo after the heal, and with a table that never had the mistake.
