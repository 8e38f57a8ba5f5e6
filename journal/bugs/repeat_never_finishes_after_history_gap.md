# A repeat cannot finish if a member has no history

**Found by** an independent test, run by a model.

**How it shows.** One member keeps no history, or has lost it, and the log has moved on. Every repeat of an undo then says to ask again, and a cut-off member's edit stays overwritten.

**Cause,** by reading. The repeat cannot look that member's writes up, as [after a member has left](repeat_never_finishes_after_member_left.md).

**First fixed in part,** by the same note of unrelated writes. The same cases stay open, and in them the repeat still says to ask again.

**Fix.** [Undo was rebuilt](../undo.md), and the first fix went. An undo is refused before any row changes, so only a forced one needs to be run again.

**Tests.** `an_undo_needs_force_once_a_later_write_is_in_no_history_and_no_log`.
