# A start tore another user's read through a hard link

**Found by** reading, and then staged.

**How it showed.** A program of another user began a read through a hard link to a stopped node's `data.db`. The node started, and the same read then saw new rows.

**Cause.** A starting node waits for reads that lack its WAL, but it cannot see another user's open files.

**Fix.** It can see that the file has a second name, and which processes lock it. If it has one, the node also waits for every such process that it cannot look into. Its health says why.

**Cost.** While such a link exists, [another container's idle connection](hard_link_keeps_running_node_from_resuming.md) keeps the node from starting or resuming too. Removing the link ends the wait.

**What remains.** A mount of the file alone, or a link that was removed after it was opened, [leaves no such sign](../second-names.md#what-remains).

**Test.** `another_users_read_through_a_hard_link_stays_whole_when_the_node_starts`.
