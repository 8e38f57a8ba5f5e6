# A migration that follows a write does not outwait stalled voters

**Found by** an independent test, run by a model.

**How it shows.** The other voters' syncs stall for 15 s, and the node takes a write meanwhile. A migration with no timeout then gets `overloaded` after 10 s, and changes nothing. So does one that waits for its turn behind another.

**Cause.** [The fix for stalled syncs](stalled_sync_fails_migration.md) left both waits at 10 s: the one for the voters to hold earlier writes, and the one for the turn to propose.

**This is open.** No fix has been tried. `known_issue_that_a_migration_does_not_outwait_another_that_a_stall_holds_up` shows the second wait. Only the finder's script shows the first.
