# An undo that is too large for the history cannot put edits back

**Open.**

**Found by** reading. The test below then showed it.

**How it shows.** With `--history-mb 1`, a row is deleted, a column with a default of 600 KB is added, and a cut-off member inserts the row again. The undo overwrites that, and gets `unknown_outcome`. A repeat succeeds, with a note that edits may have been overwritten, and does not put them back. With `--history-mb 64` it does.

**Cause.** The history keeps no entry whose effects alone fill half of its room. The check for overwritten edits reads the undo's effects from that entry.

**Fix.** None has been tried. Keeping the entry could push out the transaction that it undoes, which a repeat needs too. Such an undo could instead be refused before it is written, or its effects could be kept beside its note.

**Test.** `known_issue_that_an_undo_too_large_for_the_history_cannot_put_edits_back`.
