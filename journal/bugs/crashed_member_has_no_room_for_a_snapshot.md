# A crashed member kept the room that its snapshot needed

**Found by** an independent test, run by a model.

**How it showed.** A member was killed after a wide write, and came back needing a snapshot. Its WAL and patches kept 281 MiB, and it never caught up.

**Cause.** Patches go only at the first record of a later WAL, and a node that awaits a snapshot commits nothing.

**Fix.** Work that finds too little room first has the writer empty the WAL, sync the file and end the patches. We first meant to do that after each recovery. That would slow every restart, and miss a node that was only cut off.

**Test.** `a_recovered_file_that_gets_no_commit_gives_back_the_room_of_its_journals_when_asked` in `crates/store/tests/store/faults.rs`.
