# A node ran a key again that it had used on another disk

**Found by** an independent test, run by a model.

**How it showed.** A disk failed to mount, so its node joined empty, and confirmed a keyed write. Back on the old disk, it ran the retry again.
So did an empty node that took a lost one's name at a new address, if that one's write reached it late.

**Cause.** A namesake's write brought its key only if that member had been replaced or retired by then.

**Fix.** The same name is enough, as it is at a first start.

**Cost.** Nodes that share a name, as two on one host do by default, now refuse all of each other's keys, but [keep them apart from their own](namesake_pushes_out_own_keys.md). Nothing tells such a node from the same one on another disk.

**Test.** `a_directory_that_returns_knows_the_keys_that_its_node_used_on_an_empty_one`.
