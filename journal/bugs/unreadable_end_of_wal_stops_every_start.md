# After a failed sync, an unreadable end of the WAL or of a journal stops every start

**This is open.** Nothing is lost: the node starts after a reboot, or once the disk is mounted again. Its message now says to reboot first.

**Found by** the project's own test of [pages that a sync could not write](pages_of_a_failed_sync_cannot_be_read.md), which failed once in CI.

**How it showed.** A thin volume ran out of room, and the node stopped. Room was made, but each start ended with "cannot read data.db-patches/2", and told the operator to start the node empty. A fleet of one would then have lost everything.

**Cause.** The kernel had dropped the blocks that it could not write, and reading them failed. The earlier fix covered only `data.db`. A script that dropped the cache of every file showed the same fault in 16 runs of 16, mostly in the WAL.

**A fix that we undid.** In 36af7c5e a start filled each unreadable block of the WAL, its index and the journals with zeros, as a reboot would. The script then passed 24 runs of 24. But an independent test, run by a model, made the disk fail to read one synced block during one start. The node overwrote that block, and a fleet of one lost its database. That is worse than the bug. The same test found unreadable pages of `data.db` that no journal names, which the fix had missed.

**What a fix needs.** It must prove that the block was never synced. Neither a direct read nor `SEEK_HOLE` tells it from a bad sector. A whole state without the block is no proof either, since that state may be older than the log's start.

**Why the test failed in CI.** We first missed this. The test gave its volume a pool of 300 MiB, and a passing run used 273 to 282 of them. In the failing run the pool filled a second time, during the start that was meant to have room. The pool now holds the whole volume.

**Test.** `known_issue_that_a_node_cannot_start_if_the_disk_never_took_the_end_of_its_wal` in `crates/meshrow/tests/node/outside/cases.rs`. It needs a kernel that fails such reads, as Linux 7.3 does on ext4.
