# A large fleet did not come back from a boot of all machines

**Found by** [a run on 900 nodes](../where-the-time-goes.md#work-that-a-fault-brings), and then staged on one machine by a model.

**How it showed.** After 190 s, 116 nodes were not ready, and 224 GB had been sent. Among 60 nodes, one behind a link of 0.5 Mbit/s never became ready, though that link is ample otherwise.

**Cause.** The gate limited its targets only once three of them were running, and after a boot none is. So every node asked every other each 300 ms, with a whole version vector, whether or not the last question was answered. The answers queued ahead of the pulls. A late answer set a higher goal, so being late added work.

**Fix.** The gate takes the voters, the region and three others, with one question in flight for each. [The design](../boot-of-all.md) has the numbers.

**Tests.** `sizes::starts` in the simulator: `a_node_behind_a_thin_link_finishes_a_boot_of_all`, `booted_nodes_that_wait_for_voters_cost_the_same_at_twice_the_size` and the rest of that file.
