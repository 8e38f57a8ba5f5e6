# A replay skipped every write because of a row that those writes had deleted

**Found by** an independent test, run by a model.

**How it showed.** Two nodes that were cut off inserted a row, wrote enough for the log to let the insert go, and then updated and deleted the row. A plain replay applied none of their 15 transactions, though the fleet had changed nothing.

**Cause.** The [fix for half a transaction](replay_applies_half_after_unseen_delete.md) skipped any update of a row that is not there. The insert was in neither the log nor the tables, and a list that the log has only a part of is replayed as one transaction.

**Fix.** An update needs no row if the same transaction of the replay goes on to delete that row, or to insert it anew.

**What still needs force.** A list of 0.4.0, which has no note of what its node had seen, so the fleet may have deleted the row. Also such an update in a list that is replayed one transaction at a time, where readers would see half of it.

**Test.** `replays::a_joined_replay_takes_the_update_of_a_row_that_it_goes_on_to_delete`.

**Wrong guess.** The test first also took away the insert of a row that `REPLACE` later found. That is an update, so the tables still have the insert.
