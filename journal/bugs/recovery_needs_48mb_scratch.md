# A node with 24 MiB free could not open its directory

**Found by** an independent test of storage, run by a model.

**How it showed.** After a full disk, a node with six times the room that the manual asks for failed at every opening.

**Cause.** Opening the file copied its recent versions, up to 48 MiB, into a scratch file to keep them off the heap.

**Fix.** With under 256 MiB free they are read into memory, where a running node has them anyway.

**Test.** `a_file_with_many_unpruned_versions_opens_on_a_disk_with_little_room`.
