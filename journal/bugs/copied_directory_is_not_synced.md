# A power cut took writes from a node that ran on a fresh copy

**Found by** an independent test of recorded histories, run by a model.

**How it showed.** A directory was moved with `cp -a`, and its node started and acknowledged writes. After a power cut the older log segments were empty, so the node set its files aside and stranded those writes.

**Cause.** A start synced `data.db` and the newest segment. It took the rest for synced, since the node itself never leaves them otherwise.

**Fix.** Opening a directory first syncs its files, the log's and the patches. One `syncfs` would be shorter, but it waits for every other program's writes too.

**Cost.** One sync for each file at a start, which is quick unless the file has unwritten pages.

**Test.** `a_directory_that_was_copied_without_a_sync_is_whole_after_a_start_and_a_power_cut`.
