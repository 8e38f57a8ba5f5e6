# An undo kept the mistake wherever a peer's insert or delete had lost to it

**Found by** an independent test, run by a model.

**How it showed.** An agent refreshed routes by `DELETE` and `INSERT` while a large `DELETE` ran on another node. The undo exited with 0, and those routes stayed deleted.

**Cause.** The undo left a row alone if a rival's insert or delete disagreed with what the transaction had found, or had a later stamp. But such a rival may have lost, and then what stays is the mistake. An insert loses even with a later stamp, if it missed the delete.

**Fix.** A row's rival inserts and deletes go through the real merge rule twice. With the transaction's own, that tells whether a later one has replaced its work. Without them, it gives the row to aim at. An unseen insert may also have lost to an older delete, so the search then goes back to the last delete that it knew of.

**Wrong guess.** The test first expected an inserted row to go even if a later update had landed on it. That is another's write, so the row stays.

**Cost.** That longer search can meet missing history, and the undo then needs `--force`.

**Test.** `an_undo_leaves_each_row_as_if_the_transaction_had_never_run_whatever_lost_to_it` tries 588 orders of writes, against a twin table that never had the transaction.
