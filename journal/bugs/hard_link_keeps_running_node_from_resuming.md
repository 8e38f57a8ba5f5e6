# A hard link and an idle reader kept a node from resuming

**Found by** an independent test, run by a model.

**How it showed.** `data.db` had a hard link, and another user's program had the file open by its proper name. After a full disk the node never took writes again.

**Cause.** [An earlier fix](other_users_read_through_hard_link_is_torn.md) waited, at each opening of the file, for every locking process that it could not look into.

**Fix.** A proper connection also holds a lock on the WAL's index, which every user can see. The node does not wait for such a process. Waiting only at the first opening would be wrong, since a read through the link can begin whenever the file is closed.

**What remains.** The node still waits, and its health says why, for a connection whose lock on the index it cannot see. `known_issue_that_another_containers_idle_connection_delays_a_node_whose_file_has_a_hard_link` shows that. Not waiting could tear a read. Removing the link ends the wait.

**Test.** `another_users_idle_connection_delays_no_node_whose_file_has_a_hard_link`.
