# After a failed sync, readers of the file got old rows

**Found by** an independent test, run by a model.

**How it showed.** The node recovered and was healthy. Once the kernel dropped its clean pages, other programs read rows that had been updated or deleted.

**Cause.** Linux counts the pages of a failed sync as clean. Recovery found them right in the cache, and left writing them again to the next sync of the file, which may be far off.

**Fix.** Recovery writes them again before it lets readers in. If this process saw the failure, it syncs them too, so the node stays down while the disk does. Otherwise it only makes them dirty, and does not wait for the disk.

**Test.** `the_pages_that_a_failed_sync_may_have_lost_are_written_again_before_the_file_opens` in `crates/store/tests/store/faults.rs`.
