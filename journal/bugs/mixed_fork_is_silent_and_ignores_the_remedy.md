# A fork against a node of 0.4.0 was silent, and could not be mended

**Found by** an independent test of [an earlier fix](fork_majority_gives_way_unasked.md), run by a model. No release has the bug.

**How it showed.** A node of 0.4.0 forced two upgraded ones out. After the heal they stayed forked and healthy, gave no warning, and ignored the order to give way.

**Cause.** 0.4.0 tells a forked peer that it has retired only that it is retired. The peer asked for a snapshot, saw the fork there and refused it, but told its engine nothing. And it takes orders only from a fork's known other side.

**Fix.** That refusal tells the engine of the fork. Each later rejection by the same member keeps it known.

**Cost.** None.

**Test.** `a_node_that_the_fourth_release_has_forced_out_warns_of_the_fork_and_takes_its_order`, with 0.4.0's program.
