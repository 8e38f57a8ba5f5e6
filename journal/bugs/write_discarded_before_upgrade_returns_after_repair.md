# A write that was discarded before an upgrade returned after a repair

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Under either earlier release, a retired node returned and its stranded `DELETE` was discarded. A member was down, so nothing was sealed.
After the upgrade its `data.db` was damaged, and the repair deleted the row on every node.

**Cause.** [The first fix](discarded_writes_return_after_repair.md) notes in the log where a node gives up its state. Logs of earlier releases have no such note, and nothing added it.

**Fix.** Each start compares the log's index with the ledger, and puts the note after the last record that the ledger lacks.
If `data.db` is damaged already at the first start, there is no ledger to compare with. So in a directory that has a `stranded.db`, a repair applies a retired member's write only if `identity` says that it was held.

**Not chosen.** `stranded.db` lists what was discarded, but it may be damaged or deleted, and it does not list a fork's decrees.

**Cost.** Such a directory may strand a retired member's write that it received in its last seconds, and join as a new member, where a repair used to apply that write.

**Limits.** Nothing tells of the discard if `stranded.db` was deleted and `data.db` is damaged, both before this release first starts.

**Tests.** `a_write_that_an_earlier_release_discarded_stays_so_through_a_repair_after_the_upgrade`, and the same with `at_the_upgrade`. Both fail without the fix.
