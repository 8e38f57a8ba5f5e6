# A repeat cannot finish if a member has no history

**Found by** an independent test, run by a model.

**How it shows.** One member keeps no history, or has lost it, and the log has moved on. Every repeat of an undo then says to ask again, and a cut-off member's edit stays overwritten.

**Cause,** by reading. The repeat cannot look that member's writes up, as [after a member has left](repeat_never_finishes_after_member_left.md).

**This is open.** No fix has been tried, and no test of the project shows it yet.
