# Members that were back from a partition slowed a node's heavy clients

**Found by** reading, after [writes had waited up to 2 s](../catch-up-timelines.md#old-against-new) while two halves merged.

**How it showed.** In a test of the throttle alone. It was not staged on real processes, so those waits may have other causes too.

**Cause.** A node slows its heavy clients while most members are late with its writes, but does not count one that has applied none for 5 s. That time ran from the member's first answer.
So members of the other side counted as very late for 5 s, though they were merging a snapshot, and waiting could not help them.

**Fix.** A member whose first answer lacks a write from over 5 s ago counts only once it has applied another.

**Cost.** A member that really is that far behind counts one answer later.

**Test.** `members_that_return_from_a_partition_slow_nobody_until_they_apply_this_nodes_writes`.
