# An undo that was too large for the history could not put edits back

**Found by** reading. The test below then showed it.

**How it showed.** With `--history-mb 1`, a row was deleted, a column with a default of 600 KB was added, and a cut-off member inserted the row again. The undo overwrote that, and no repeat put it back.

**Cause.** The history kept no entry whose effects alone filled half of its room. The check for overwritten edits reads the undo's effects from that entry. A smaller entry could push out the transaction that it undid, and a full queue could drop any.

**Fix.** An undo's entry is always kept. Until the undo is finished, a large one has a file of its own, which does not count against the room. Afterwards it counts, or goes if it would push out most others. An undo is refused beforehand if the disk has no room for that file.

**Cost.** `history/` can exceed `--history-mb` by the size of the unfinished undos.

**Test.** `an_undo_too_large_for_the_history_puts_edits_back`.
