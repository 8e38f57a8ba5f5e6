# A write that was discarded before an upgrade returned after a repair

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Under either earlier release, a retired node returned and its stranded `DELETE` was discarded. A member was down, so nothing was sealed.
After the upgrade its `data.db` was damaged, and the repair deleted the row on every node.

**Cause.** [The first fix](discarded_writes_return_after_repair.md) notes in the log where a node gives up its state. Logs of earlier releases have no such note, and nothing added it.

**Fix.** Each start compares the log's index with the ledger, and puts the note after the last record that the ledger lacks.
Those that `stranded.db` no longer lists are noted there as settled, so that no salvage lists them again.

If `data.db` is damaged or missing at the first start, or a backup is restored first, there is no ledger to compare with. In a directory that has a `stranded.db`, the note then goes after
the last record which precedes the member's first start, and which neither `identity` nor a logged seal covers. Without a `stranded.db`, it goes after the last such record whose origin one of those two ends sooner.

**A failed attempt** had a repair doubt every write of a retired member that `identity` did not cover. It missed a missing file and a restored backup, which replay the log by another path.
And `identity` is up to 2 s old, so it stranded a confirmed strict write whose last holder was being repaired. Nothing after the member's first start is doubted now.

**Not chosen.** `stranded.db` lists what was discarded, but it may be damaged or deleted, and it does not list a fork's decrees.

**Cost.** A repair that has lost the tables reads its log twice more.

**Limits.** If the tables are lost before this release first starts, nothing tells of the stranding if the log's record of the member's start is damaged too.
If `stranded.db` is deleted, or the fleet cannot be shown to have refused a write, it is listed as stranded again, and not applied. After 0.1.0 that is any write which no seal has left out.

**Tests.** `a_write_that_an_earlier_release_discarded_stays_so_through_a_repair_after_the_upgrade`, the same with `at_the_upgrade` and with `without_the_list`, and
`a_write_that_an_earlier_release_discarded_is_neither_applied_nor_listed_without_the_tables` fail without the fix.
`a_repair_spreads_a_retired_members_write_that_came_after_the_identity_was_saved` fails with the failed attempt.
