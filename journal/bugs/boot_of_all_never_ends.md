# A large fleet does not come back from a boot of all machines

**Found by** [a run on 900 nodes](../where-the-time-goes.md#work-that-a-fault-brings), and then staged on one machine by a model.

**How it shows.** After 190 s, 116 nodes were not ready, and 224 GB had been sent. Among 60 nodes, one behind a link of 0.5 Mbit/s never became ready, though that link is ample otherwise.

**Cause.** The gate limits its targets only once three of them are running, and after a boot none is. So every node asks every other each 300 ms, with a whole version vector, whether or not the last question was answered. The answers queue ahead of the pulls. A late answer sets a higher goal, so being late adds work.

**This is open.** No fix has been tried. The gate should ask only the voters, the region and three others, with one question in flight for each.

**Tests.** `known_issue_booted_nodes_that_wait_swap_version_vectors_with_all` and `known_issue_a_node_behind_a_thin_link_never_finishes_a_boot_of_all`, in the simulator.
