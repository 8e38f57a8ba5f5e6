# A node of the side that was kept obeyed the other side's earlier order

**Found by** an independent attempt to break the fix, run by a model. The fix was [that for forks](fork_remedy_does_nothing.md).

**How it showed.** A cut-off node retired the two others by force. The operator then chose the majority, by force on one of its nodes, and the network healed. In about one run of four, the majority's other node started again from the losing side's snapshot.

**Cause.** The first order to give way was still waiting in a connection. Only the node that the operator had asked knew of the later choice.

**Fix.** Every node that applies a retirement takes its time as a choice of its own side, and obeys no earlier order.

**Test.** `images::no_node_of_the_side_that_was_chosen_last_obeys_the_other_sides_earlier_order`, on real processes. It shows the bug only in runs in which the order outlasts the cut.
