# Repeats of an undo lost an edit and revived a row

**Found by** an independent test, run by a model.

**How it showed.** Two cut-off members returned one after the other, and the undo was repeated for each. The second one's edit stayed overwritten, and a row that it had deleted came back.

**Cause.** Only a cell's latest write counts. When a follow-up was checked, the undo itself counted as a rival, and hid the second member's older writes.

**Fix.** Earlier links of the chain are no rivals of a later one. Their inserts still mark when a row began, so that an update of an earlier row with that key brings none back.

**Test.** `repeats_put_back_the_edits_of_members_that_return_one_after_the_other`.
