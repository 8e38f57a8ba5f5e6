# A full Btrfs ended a running node

**Found by** an independent test, run by a model.

**How it showed.** The node got SIGBUS in `data.db-shm`, started again, met the same, and blamed the disk.

**Cause.** SQLite stores to the WAL's index through a map, even for a read. On Btrfs each first store to a page that has been written out needs new room.

**Fix.** The index is marked to be changed in place. That works only on an empty file, so one that an earlier release made is emptied at the first start at which nobody has it open and it shows no frames. On a full disk, a plain file's map gave SIGBUS and a marked one's did not, on Linux 7.3. Older kernels were not tried, and a snapshot of the volume makes each page need room once more.

**Test.** `the_index_of_the_wal_needs_no_new_room_on_btrfs_also_if_an_earlier_release_made_it` in `crates/store/tests/store/faults.rs` checks the mark.
