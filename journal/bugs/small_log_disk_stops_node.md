# A small disk for the log stopped its node for good

**Found by** an independent test of disks, run by a model.

**How it showed.** With `log/` on a disk of 80 MB and 4 MB of tables, the log filled that disk. The node refused writes, and after a restart reads too.

**Cause.** Every check of room asked the tables' disk or the scratch folder's.

**Fix.** Each asks the disk that will take the bytes. The log's share comes from its own disk, a transaction whose record does not fit there waits or is refused, and a start cuts the log if that disk is full.

**Test.** `a_log_on_a_small_disk_of_its_own_keeps_to_that_disk`.
