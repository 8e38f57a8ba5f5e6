# After a failed sync, an unreadable end of the WAL or of a journal stopped every start

**Found by** the project's own test of [pages that a sync could not write](pages_of_a_failed_sync_cannot_be_read.md), which failed once in CI.

**How it showed.** A thin volume ran out of room, and the node stopped. Room was made, but each start ended with "cannot read data.db-patches/2", and told the operator to start the node empty. A fleet of one would then have lost everything.

**Cause.** The kernel had dropped the blocks that it could not write, and reading them failed. The earlier fix covered only `data.db`. A script that dropped the cache of every file showed the same fault in 16 runs of 16, mostly in the WAL.

**Fix.** A start after a crash first reads the WAL, its index and the journals by system calls. It fills each block that gives `EIO` with zeros, and warns. The repair then treats them as after a power cut, and accepts only a state that the seal proves whole. The script then passed 24 runs of 24.

**Wrong guess.** We hoped that a direct read or `SEEK_HOLE` would tell such a block from a bad sector. Neither does. So a block that fails twice is given up, even if the disk might have given it back later.

**Cost.** A start after a crash reads those files once more.

**Test.** `a_node_starts_though_the_disk_never_took_the_end_of_its_wal_and_its_patches` in `crates/meshrow/tests/node/outside/cases.rs`.
