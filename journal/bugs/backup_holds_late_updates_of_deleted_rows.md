# A backup holds late updates of deleted rows

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** One node deleted ten rows, and another updated them before it had heard of that. The new values were in every backup until the fleet pruned, though no query showed them.

**Cause.** A key's versions keep such values, since an older insert may yet arrive and bring the row back. A backup copied the versions as they were.

**A fix that was undone.** [It put a mark](../../experiments/backups/withheld-updates.patch) in their place, which looked like a cell of a dropped column. If an insert would have shown it, the node treated its file as damaged, and took a snapshot. An independent test, run by a model, then found two wrong answers. A snapshot of changes passed the mark on as the update, so two nodes kept an older value for good. And a node of 0.6.0 ignored the mark. Both are worse than the leak.

Just dropping the values would leave a restored node with a wrong cell too. Refusing to join from such a backup would take the head start from most backups of a busy fleet. A lead is to have the restored node fetch those keys from a peer before it answers or gives a snapshot.

**Test.** `known_issue_a_backup_holds_a_late_update_of_a_deleted_row_which_counts_if_the_row_returns`.
