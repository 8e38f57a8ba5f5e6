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

**Earlier writes** still died, since the removal destroyed their only synced copy. A running node now keeps a hard link to each segment in `log.spare/`, and syncs that link before the segment's first batch.
Whenever the directory is opened, it puts back what `log/` has lost, with the marks of records that were given up. It puts back nothing if `data.db` or `identity` is gone too, or if other segments have taken the place.
A clean stop removes the links. The tests are `a_write_just_before_the_log_is_removed_outlives_a_power_cut` and `a_killed_node_whose_log_is_removed_stays_the_member_and_sends_its_writes`.

**Cost.** One link and one sync of a folder for each 8 MiB of log. A copy of a killed node's directory has the log twice, unless it keeps hard links.

**A log on a disk of its own** can have no such links, so emptying it just before a power cut still lost writes. A batch with one of the node's own transactions now syncs the WAL too, if the log has no link.
The node then comes back as a new member that keeps its tables. That costs such a node a second sync for each of those batches, and nothing less would do, since some other disk must have the write.

**Test.** `outside::removals` has a fleet of one and a cut-off node. Both tests fail on the release before. `a_write_is_kept_if_the_logs_own_disk_is_emptied_just_before_a_power_cut` and `a_write_outlives_a_power_cut_though_a_log_on_its_own_disk_is_removed` cover a log on its own disk.
