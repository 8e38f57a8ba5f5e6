# A node that is ordered to give way waits for the one node that gave the order

**Found by** an independent test, run by a model.

**How it showed.** An operator ordered two nodes over to the kept side of a fork. The node that gave the order was killed as they began to fetch its snapshot. They answered 503 until it returned, though the rest of the kept side was in reach. The order could not be given again.

**Cause.** `Fork::ordered_donor` names only the node that gave the order. An expelled node finds other donors by their summaries, but it ignores those of members that its own side has retired.

**Test.** In the simulator, `orders::known_issue_a_member_joins_the_kept_side_though_the_node_that_ordered_it_is_lost`.
