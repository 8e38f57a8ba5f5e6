# A write that was discarded before an upgrade returned after a repair

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Under either earlier release, a retired node returned and its stranded `DELETE` was discarded. A member was down, so nothing was sealed.
After the upgrade its `data.db` was damaged, and the repair deleted the row on every node.

**Cause.** [The first fix](discarded_writes_return_after_repair.md) notes in the log where a node gives up its state. Logs of earlier releases have no such note, and nothing added it.

**Fix.** Each start compares the log's index with the ledger, and puts the note after the last record that the ledger lacks.

**Still open** if `data.db` is damaged already at the first start, since there is then no ledger to compare with.

**Tests.** `a_write_that_an_earlier_release_discarded_stays_so_through_a_repair_after_the_upgrade` fails without the fix. The same with `at_the_upgrade` is expected to fail.
