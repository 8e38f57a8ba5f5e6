# A slow write can lose an insert that the conflict rule keeps

Open. Found by an independent test that checks recorded histories, once in each of two runs, and then staged on three nodes by an
independent attempt to break [an earlier fix](slow_write_revives_deleted_row.md), run by a model.

**How it shows.** It takes two concurrent deletes of one key, one of which reaches a node while that node runs a write on a private view.
An acknowledged insert of the key is then missing on every node. The nodes agree, and no deleted row comes back. There are two ways.

1. *A slow insert.* Its view held one delete, and the other arrived while it ran. The insert knew of a newer delete than either delete
   did, so the rule keeps it, but it is skipped. The earlier fix brought this in.
2. *A slow delete.* A peer deleted the row while it ran. After it commits, a node that holds only the peer's delete inserts the key. That insert
   knew more than the slow delete's view, so the rule keeps it, but it loses. This is older than that fix.

In both, the insert's statement had not seen one of the deletes. An insert that has seen every delete is not affected.

**Cause.** A view's ledger says which transactions it held, but not which of them was a key's newest delete, and the live versions remember only the
newest of all. So `skip_uninformed_inserts` drops an insert whenever the key's newest delete is not in the view, whatever that delete knew.
And `Replica::record` says that a delete knew of the live file's newest one.

**Why it is open.** No fix was built, for lack of time. An exact one needs each key's versions as the view had them. It must also be safe to send an effect
that names an older delete than its node has reported as settled, since peers may have pruned the newer marker. The earlier fix stays, because the
bug that it removed needed only one delete and brought deleted rows back.

**Tests.** `known_issue_that_a_slow_insert_loses_to_a_delete_that_knew_less` and `known_issue_that_a_slow_delete_outranks_an_insert_that_knew_more`
in the disk's suite, both expected to fail.
