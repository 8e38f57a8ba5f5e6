# A replay applied an insert that had lost to a stranded delete

**Found by** an independent test, run by a model. 0.4.0 has it too.

**How it showed.** One cut-off node deleted a key, and another inserted it unaware. Both showed no row, and were retired. A plain replay brought the row back.

**Cause.** A replay's deletes counted for nothing when later inserts were judged.

**Fix.** An insert is skipped unless its author knew of each replayed delete of its row, by the stamp that the delete first had. An insert from format 1 does not say what it knew, and is judged as before. [A later fix](lost_insert_holds_back_delete_and_other_rows.md) replays the rest of its transaction.

**Test.** `a_plain_replay_skips_an_insert_that_had_lost_to_a_stranded_delete`.
