# The file of a restored directory showed deleted rows while its node caught up

**Found by** an independent check of recorded histories, run by a model.

**How it showed.** A directory was put back from a copy, and its node started cut off. HTTP gave 503, but a program that read `data.db` saw a row that the node had deleted.

**Cause.** The file was hidden only during a rebuild, or after its tables were replaced.

**Fix.** Recovery hides it unless [the mark](known_rolled_back_disk.md) covers the disk, and it is shown when the node answers. It used to be shown a step earlier, when
one peer had been caught up with, and that peer may be stale.

**Cost.** After a boot, programs that read the file get errors from the node's start until it answers. Before the node starts, an old file can still be read.

**Test.** `joining::a_disk_that_is_rolled_back_unseen_and_boots_cut_off_waits_or_if_trusted_lists_its_writes` reads the file.
