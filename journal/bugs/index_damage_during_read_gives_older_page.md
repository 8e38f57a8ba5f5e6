# Damage to `data.db-shm` during a read gave an older row

**Found by** reading the code, and then staged on a real node.

**How it showed.** A slow query began after an update. The row was updated again, and the hash table in `data.db-shm` was zeroed. The query gave the value from before the first update.

**Cause.** A read may see an older version of a page that has changed since it began. The check allowed any older version, also one that was outdated before the read.

**Fix.** Each version, in the file or in a frame, has the number of the commit that outdated it. A read that began after that commit gets an error, and the node repairs the index.

**Cost.** 8 bytes of memory for each page and 4 for each frame, and a few more memory accesses for each page that is committed.

**Limit.** The older check still applies where that number is unknown: to a version that was outdated before the file was opened, or while a checkpoint copied it.
The number is also taken as a read locks the file, so a version that was outdated in that instant passes.

**Test.** `damage_to_the_logs_index_gives_no_older_row_though_its_page_is_written_during_the_read`.
