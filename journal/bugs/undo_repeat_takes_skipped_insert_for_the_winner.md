# A repeat took a skipped insert for the winner

**Found by** an independent test, run by a model.

**How it showed.** A node deleted and inserted a row in one transaction, and undid that. A cut-off member deleted the row too, and then inserted another. After the repeat, all had the first row.

**Cause.** The repeat left out the mistake when it worked out whether the later insert had replaced the row. But that insert had missed the mistake's delete, and so was skipped.

**Fix.** The inserts and deletes of the mistake, and of the earlier parts of its undo, count in that question.

**Test.** `in_every_short_history_an_undo_and_its_repeat_equal_an_undo_that_knew_all`.
