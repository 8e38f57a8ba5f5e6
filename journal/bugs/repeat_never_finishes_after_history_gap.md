# A repeat cannot finish if a member has no history

**Found by** an independent test, run by a model.

**How it shows.** One member keeps no history, or has lost it, and the log has moved on. Every repeat of an undo then says to ask again, and a cut-off member's edit stays overwritten.

**Cause,** by reading. The repeat cannot look that member's writes up, as [after a member has left](repeat_never_finishes_after_member_left.md).

**Fixed in part,** by the same note of unrelated writes. The same cases stay open, and in them the repeat still says to ask again.

**Tests.** `a_repeat_does_without_the_history_of_a_member_that_wrote_only_other_rows`. `known_issue_that_a_repeat_puts_no_edit_back_if_a_write_after_the_undo_is_in_no_history` shows what is open.
