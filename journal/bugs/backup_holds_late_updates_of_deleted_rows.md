# A backup holds late updates of deleted rows

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** One node deleted ten rows, and another updated them before it had heard of that. The new values were in every backup until the fleet pruned, though no query showed them.

**Cause.** A key's versions keep such values, since an older insert may yet arrive and bring the row back. A backup copied the versions as they were.

**A fix that was undone.** [It put a mark](../../experiments/backups/withheld-updates.patch) in their place, which looked like a cell of a dropped column. If an insert would have shown it, the node treated its file as damaged, and took a snapshot. An independent test, run by a model, then found two wrong answers. A snapshot of changes passed the mark on as the update, so two nodes kept an older value for good. And a node of 0.6.0 ignored the mark. Both are worse than the leak.

Just dropping the values would leave a restored node with a wrong cell too. Dropping only those that no older insert can still reach gains nothing, since the fleet prunes them seconds later. The leak lasts only while a member is absent, and that member may hold such an insert.

Marking the backup, so that a restored node takes a whole snapshot, was worked out and not built. Most backups of a busy fleet would give no head start. Unsent writes in such a backup, or in the log that continues it, would be stranded. And a fleet that is founded from both would lose the update if that log has the older insert. Those are losses, and this is a leak.

A lead is to have the restored node fetch those keys from a peer before it answers or gives a snapshot. A snapshot of changes since just before the oldest such update would do, because merging an update again brings its values back.

**Test.** `known_issue_a_backup_holds_a_late_update_of_a_deleted_row_which_counts_if_the_row_returns`.
