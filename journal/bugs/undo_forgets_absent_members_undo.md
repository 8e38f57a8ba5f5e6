# An undo took an absent member's undone mistake for an edit

**Found by** an independent test, run by a model. 0.4.0 has it too.

**How it showed.** Two mistakes were undone, newest first. The node of the newer one was down for the second undo, which spared their common rows. No repeat restored them.

**Cause.** Only a member's own history says which of its transactions are undos. In the log they look like edits. A repeat looked for overwritten edits, and never for rows that were spared wrongly.

**First fix.** A repeat judges anew the rows of transactions that had cancelled out before the undo. It leaves alone what the undo wrote.

**What that left.** A member that has left or lost its history can never name its undos. That needs an undo to carry its target in the log, which changes the format of transactions and has not been tried. The tester also once saw an origin that was catching up overlook its own earlier undo. That was not reproduced.

**Cost.** Such a repeat reads all writes since the mistake, and holds their values for those rows.

**Fix.** [Undo was rebuilt](../undo.md), and the first fix went. An undo's head names its target, so the log tells it from an edit. If that has left the log too, the undo is refused.

**Tests.** `an_undo_still_counts_once_its_members_history_is_gone`.
