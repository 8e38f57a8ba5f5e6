# A start repaired a whole file, and a reader got "file is not a database"

**Found by** CI, in `programs_see_whole_states_and_do_no_harm_around_power_cuts`.

**How it showed.** A node was killed, and a program that had `data.db` open ran `PRAGMA wal_checkpoint(TRUNCATE)`. The next start logged that it had mended one page. Until its first commit, that program got `file is not a database`. No row was wrong or lost.

**Cause.** The kill came just as the WAL started over. Reads are then parked on its first frame, which has a copy of page 1 with other filler bytes. The checkpoint put that copy into the file. The file was whole and at the newest commit, but among equal states a repair prefers the journal's. So it stopped the readers, and wrote page 1 with a header that needs the WAL, which was empty.

**Fix.** While a program has such a file open, the repair takes it as it is.

**Test.** `a_connection_that_checkpoints_the_parked_frame_after_a_kill_reads_on_through_recovery`. On real processes, with each kill aimed at that moment, 18 of 158 starts gave the error before the fix, and none of 157 after it.

**A wrong guess** was that the test let a program outlive its power cut. The power cut had no part in it. Reruns did not show it either: the failing seed passed 83 times.

**Cost.** That rare start writes and syncs the whole file, as after any checkpoint that leaves the journals behind.
