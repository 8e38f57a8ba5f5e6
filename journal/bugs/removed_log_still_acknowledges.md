# A node whose log was removed went on acknowledging

**Found by** an independent test of storage, run by a model.

**How it showed.** The log's files were deleted under a cut-off node. It acknowledged 20 more writes, and lost all of them in a power cut.
The removal of `data.db-patches/` went unnoticed too.

**Cause.** The node kept writing to the open files. It watched only the names of `data.db` and the lock.

**Fix.** Once a second it checks the name of each open segment, and of the page journal. If one is gone, the writer syncs the tables, starts
a new segment that continues them, and opens the directory again. It stays the same member, and its unsent writes reach peers in a snapshot.

**A first attempt** only synced the tables and reported damage. Nothing was lost, but the node came back as a new member. A fleet of one
then needed an operator, and a cut-off node stopped answering.

**What remains.** A power cut within that second loses what only the removed files held. A check at each commit would not close the gap,
since the earlier writes in those files are lost just the same.

**Test.** `outside::removals` has a fleet of one and a cut-off node. Both tests fail on the release before.
