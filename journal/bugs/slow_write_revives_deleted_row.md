# A slow write brought a deleted row back

Found by two independent tests, one that checked recorded histories and one of the SQL interface, each run by a model.

**How it showed.** One node ran `INSERT OR IGNORE INTO new SELECT * FROM old`, slowly enough to be moved to a private view. Meanwhile a
peer inserted one of those keys and deleted it, and the first node showed the delete. The copy then committed, and the row was back on
every node. It took no fault.

**Cause.** The rows came from the view, but what each insert "knew" was looked up in the live file at the commit. So the insert named
a delete that its statements had never seen, and outranked it.

**Fix.** The writer moves a view to its last commit between two batches, and gives it the ledger of that commit (`Database::show`).
At first an insert was then left out if its key's newest delete was not in that ledger. That [lost some inserts](slow_write_breaks_conflict_rule.md), so
each effect now names the delete that its view had. Pruning stops at the view's prune point while the view is open. A snapshot can still bring a file that is
pruned further, and a transaction with inserts or deletes then gets `conflict`.

**What was set aside at first.**

- Sending the insert with what it really knew. The node goes on reporting while the view is open, so peers may have pruned the marker, and
  there the insert would win.
- Running the write again. A long copy beside steady deletes might never end, and it holds up the node's other writes.
- Comparing times. A delete that arrives late can have an early stamp.
- Copying the ledger just before the view is opened. The view could then be ahead of it, and an insert that had seen a delete would be lost.

**Cost.** A slow write waits for one more batch before it starts.

**Tests.** `a_slow_write_undoes_only_the_deletes_that_its_view_held` in the disk's suite, and
`a_marker_that_a_workspace_has_not_seen_outlasts_pruning_or_else_its_inserts_are_refused` in the store's.
