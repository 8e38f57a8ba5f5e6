# A node whose log was removed went on acknowledging

**Found by** an independent test of storage, run by a model.

**How it showed.** The log's files were deleted under a cut-off node. It acknowledged 20 more writes, and lost all of them in a power cut.
The removal of `data.db-patches/` went unnoticed too.

**Cause.** The node kept writing to the open files. It watched only the names of `data.db` and the lock.

**Fix.** Once a second it checks the name of each open segment, and of the page journal. If one is gone, the writer syncs the tables, starts
a new segment that continues them, and opens the directory again. It stays the same member, and its unsent writes reach peers in a snapshot.

**A first attempt** only synced the tables and reported damage. Nothing was lost, but the node came back as a new member. A fleet of one
then needed an operator, and a cut-off node stopped answering.

**Within that second,** the node still acknowledged writes that a power cut lost. Each commit now asks whether the log's file has a name,
and syncs the tables if it has none. That costs one system call for each batch. `a_write_just_after_the_log_is_removed_outlives_a_power_cut` shows it.

**What remains.** The removal destroys the only synced copy of the latest earlier writes. A power cut before the next commit or check loses those, as `known_issue_that_a_write_just_before_the_log_is_removed_dies_in_a_power_cut` shows.

**Test.** `outside::removals` has a fleet of one and a cut-off node. Both tests fail on the release before.
