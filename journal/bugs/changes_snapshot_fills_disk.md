# A snapshot of changes filled the disk

**Found by** an independent test of storage, run by a model.

**How it showed.** A node with a 1 MB file took 100 MB of changes on a 300 MiB disk. Its storage failed, and it refused writes for good.

**Cause.** The only check of room went by the node's own file. A failure of the final commit counted as the live file's.

**Fix.** The chunks and the fork stop growing while the disk still has a reserve. Before the final commit of any snapshot, the node counts the pages that it
would write, and declines if they do not fit. It goes on taking writes, and asks again.

**Cost.** On a disk with less than three times the file free, writes wait for one more pass over the pages at an install.

**Test.** `a_snapshot_of_changes_that_does_not_fit_is_declined_and_comes_once_there_is_room`.
