# The last node to stop warned of a write that every node had

**Found by** an independent attempt to break the fix for [the last copy](stop_exits_0_with_last_copy.md), run by a model.

**How it showed.** A node in a distant region took a write, and the three nodes were then stopped in turn, that one last. It exited with 1. The release before gave 0.

**Cause.** A stopping node told its peers what it held only once, as its hand-over began. The write reached it a moment later, and its author never learnt that.

**Fix.** It tells them again when it has taken more writes, at most every 200 ms.

**Test.** `stops::a_stopping_node_tells_its_peers_of_writes_that_reach_it_before_it_leaves`, in the simulator's suite. It fails without the fix.
