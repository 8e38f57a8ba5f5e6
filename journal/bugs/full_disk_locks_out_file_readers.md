# A full disk locked out file readers

**Found by** an independent test, run by a model.

**How it showed.** While its disk was full, a node answered queries, but no program could open `data.db`.

**Cause.** After a storage failure the node closes the file and tries to open it again. Closing dropped the lock that lets programs past the fence, and only a whole recovery took it again.

**Fix.** The node keeps the fence's locks for as long as its own readers answer. It gives them up on damage, after a failed sync, and before it mends a page.

**Test.** `other_programs_can_open_the_file_while_the_disk_is_full`. A first version used a limit on the size of files, and passed without the fix.

**Cost.** None.
