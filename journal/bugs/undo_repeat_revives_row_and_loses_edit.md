# Repeats of an undo lost an edit and revived a row

**Found by** an independent test, run by a model.

**How it showed.** Two cut-off members returned one after the other, and the undo was repeated for each. The second one's edit stayed overwritten, and a row that it had deleted came back.

**Cause.** Only a cell's latest write counts. When a follow-up was checked, the undo itself counted as a rival, and hid the second member's older writes.

**Fix.** Earlier links of the chain are no rivals of a later one. Their inserts still mark when a row began, so that an update of an earlier row with that key brings none back.

A comparison of 3,000 histories with a twin table that never had the mistake showed one more way. A follow-up deleted a row for one member, and another's later update brought it back. A delete beats a concurrent update, so no update now revives a row that a follow-up deleted.

**Test.** `repeats_put_back_the_edits_of_members_that_return_one_after_the_other` and `a_late_update_does_not_revive_a_row_that_a_repeat_deleted_for_another_member`.
