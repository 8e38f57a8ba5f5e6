# A full XFS disk crashed a node whose directory had been copied

**Found by** an independent test, run by a model.

**How it showed.** After `cp -a` of its directory, the node died of SIGBUS when the disk filled.

**Cause.** It wrote through a map, on the belief that XFS needs no room to change a file. But a copy shares the file's blocks, and the first change to each needs a new one.

**Fix.** Files that have names are written through a map only on ext4 and tmpfs. Scratch files have none, so they still are on XFS. The copy that an import rescues rows from gets blocks of its own.

**Test.** `a_file_whose_blocks_a_copy_may_share_is_not_written_through_a_map` in `crates/store/tests/store/faults.rs`
