# After a failed sync, readers of the file got old rows

**Found by** an independent test, run by a model.

**How it showed.** The node recovered and was healthy. Once the kernel dropped its clean pages, other programs read rows that had been updated or deleted.

**Cause.** Linux counts the pages of a failed sync as clean. Recovery found them right in the cache, and left writing them again to the next sync of the file, which may be far off.

**Fix.** Recovery writes them again before it lets readers in. If this process saw the failure, it syncs them too, so the node stays down while the disk does. Otherwise it only makes them dirty, and does not wait for the disk.

**What remains.** While the disk refuses the pages, the kernel may drop them, and a program that has the file open then reads the old ones. `known_issue_that_an_open_reader_gets_old_pages_after_a_failed_sync` shows that. Two ways were weighed, and neither was built:

- Spoiling the WAL's index at the failure would stop such programs. But the node's own readers share that index, and they check each page, so the only right answers would stop too. The kernel also writes pages back by itself, and the node hears of a failure only at its next sync. So the fault would stay until then.
- Syncing the file before each checkpoint lets go of its frames would close it. That writes every busy page out at each checkpoint, which [the patches](../file-safety.md) exist to avoid.

**Test.** `the_pages_that_a_failed_sync_may_have_lost_are_written_again_before_the_file_opens` in `crates/store/tests/store/faults.rs`.
