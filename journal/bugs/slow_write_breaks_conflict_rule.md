# A slow write could lose an insert that the conflict rule keeps

Found by an independent test that checks recorded histories, once in each of two runs, and then staged on three nodes by an
independent attempt to break [an earlier fix](slow_write_revives_deleted_row.md), run by a model.

**How it showed.** It took two concurrent deletes of one key, one of which reached a node while that node ran a write on a private view.
An acknowledged insert of the key was then missing on every node. There were two ways.

1. *A slow insert.* Its view held one delete, and the other arrived while it ran. The insert knew more than either delete did, but it was
   skipped. The earlier fix brought this in.
2. *A slow delete.* A peer deleted the row while it ran, and inserted the key again before it had the slow delete. That insert knew more than
   the slow delete's view, but it lost.

**Cause.** The live versions remember only a key's newest delete. So an insert was dropped whenever its view lacked that one, and a delete was said to have known of it.

**Fix.** A slow write keeps its view's pages until the writer takes its rows in. Where the view lacks a key's newest delete, the effect names the delete that the
view's own versions have. It then merges like any peer's concurrent write, and nothing is left out beforehand.

Peers must still have the newer marker when such an effect arrives. So while a view is open, its node reports no more as settled than the view would have.
The rows of a migration carry their view's settled time, which no seal may pass before their decree.

**What was set aside.** Running the write again: two nodes that sweep one table could keep each other from ending. Reading the view's versions
for every slow write: the queue can hold 48 MB.

**Cost.** The fleet's pruning waits for a slow write, for its 30 s at most. One that meets an unseen delete reads its view's queue of versions once, on the writer.
The others now read each key's versions once, where they read them twice.

**Tests.** `a_slow_insert_outranks_a_delete_that_knew_less`, `a_slow_delete_loses_to_an_insert_that_knew_more` and
`a_node_reports_no_more_as_settled_than_its_slow_write_has_seen` in the disk's suite.
