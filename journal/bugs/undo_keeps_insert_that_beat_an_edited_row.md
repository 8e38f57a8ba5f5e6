# An undo keeps an insert that beat a row which was then edited

**Fixed** before any release had it. It came with [the rebuilt undo](../undo.md). 0.5.0 gave the right row.

**Steps.** Node c is cut off, and inserts `(2, 'mine', 'mine')`. Node a then inserts `(2, 'bad', 'bad')` by mistake. Node c sets the second column of its own row to `'mine2'`. The cut heals, and the mistake is undone.

**Seen.** The row is `(2, 'mine2', 'bad')`, and the reply lists it as left alone. Had the mistake never run, it would be `(2, 'mine2', 'mine')`.

**Cause.** `Trail::counting` spared an undone insert for any later update of its key, so that the update is not lost. Here it would not be lost, since c's row comes back with it.

**Fix.** The insert is not spared if the row stands anyway, by an insert that it did not know of.

**Tests.** `an_undo_leaves_each_row_as_if_the_transaction_had_never_run_whatever_lost_to_it` and `in_every_short_history_an_undo_and_its_repeat_equal_an_undo_that_knew_all` had been eased to skip this case, and check it again.
