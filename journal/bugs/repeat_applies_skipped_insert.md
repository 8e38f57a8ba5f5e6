# A repeat of an undo wrote an insert that had lost to a delete

**Found by** an independent test, run by a model.

**How it showed.** A cut-off member's insert missed a delete, so every node skipped it. The repeat wrote it over the winning row, and brought a deleted key back.

**Cause.** Only the undo's own plan looked back for the deletes that a rival's insert had missed. In a repeat the mistake hid that insert, until the mistake stopped counting as a rival.

**Fix.** The check for overwritten edits looks back too. It reads more history, and fails if that history has a gap.

**Test.** `a_repeat_does_not_write_an_insert_that_lost_to_a_delete`.
