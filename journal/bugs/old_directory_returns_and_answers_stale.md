# An old directory that was put back passed for intact

**Found by** an independent test of recorded histories, run by a model.

**How it showed.** A node ran for a while on an empty mount point or a copy, and deleted a row. Its process was restarted on the old directory while it was cut off. It answered alone, with the row.

**Cause.** [The mark](known_rolled_back_disk.md) was kept for each member. The second directory ran as another member, so the first mark still agreed with the old disk, though the node had since shown more.

**Fix.** A run that has started gives its mark two more names, as hard links: one for its name and peer address, and one for its name and directory. A start must also reach the marks under those names, so the old directory
counts as rolled back. Merely removing the old member's mark would have let it go by half of its region, which may have missed the delete too. The address alone is no name for a node, since two nodes of one machine may swap theirs.
That [missed two cases, and broke a third](swapped_directory_answers_stale.md).

**Cost.** A directory that is put back no longer serves alone. Two nodes of one fleet that share `/dev/shm`, a name and a directory's path take each other's marks, and wait for peers at a restart.

**Tests.** `marks::a_directory_that_is_put_back_waits_for_what_its_node_showed_on_an_empty_one_or_a_copy` on real processes, and `doubles::marks` in the simulator, whose random runs also unmount disks.
