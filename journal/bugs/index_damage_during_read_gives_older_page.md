# Damage to `data.db-shm` during a read gave an older row

**Found by** reading the code, and then staged on a real node.

**How it showed.** A slow query began after an update. The row was updated again, and the hash table in `data.db-shm` was zeroed. The query gave the value from before the first update.

**Cause.** A read may see an older version of a page that has changed since it began. The check allowed any older version, also one that was outdated before the read.

**Fix.** Each version, in the file or in a frame, has the number of the commit that outdated it. A read that began after that commit gets an error, and the node repairs the index.

That first left three gaps, each since staged and closed:

| The version was outdated | Now |
|---|---|
| Before the file was opened, or was in a frame that was current then | Opening gives each old version the number of the last commit, and notes each page's last frame. |
| While a checkpoint copied it | The copy takes the number of its frame. |
| By a commit that had reached the index, but did not yet count as shown | A read goes by the number in the first page that it got, if that is the next one. |

**Cost.** 8 bytes of memory for each page and 8 for each frame, and a few more memory accesses for each page that is committed. A checkpoint takes a short lock for each page.

**Tests.** `damage_to_the_logs_index_gives_no_older_row_though_its_page_is_written_during_the_read`, `…_to_a_read_that_begins_as_a_commit_ends`, and the two in `checksums.rs`.
