# One failed sync during a backup ruined `data.db`

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** In a fleet of one, a sync of `data.db-wal` failed during a backup. The backup failed, and the node went on. After one large write and a restart the file did not match its checksum, and the node never answered again.

**Cause.** A backup begins with an empty commit. Since [a fleet of one syncs each commit](outside_checkpoint_then_power_cut.md), that could fail after it had been sealed and counted. SQLite rolled it back, the error went only to the backup, and
the next commit was sealed with a count that was one frame ahead.

**Fix.** The file layer treats a failed sync of the WAL like a failed write: no commit may follow it. The writer notices at once, and opens the directory again.

**Cost.** None while the disk works, beyond one lock for each batch.

**Test.** `a_sync_that_fails_during_a_backup_leaves_the_file_sound`, which injects the fault with `strace`. A commit's sync now goes to the page journal, so that is the one which fails.
