# A node that is ordered to give way waits for the one node that gave the order

**Found by** an independent test, run by a model.

**How it showed.** An operator ordered two nodes over to the kept side of a fork. The node that gave the order was killed as they began to fetch its snapshot. They answered 503 until it returned, though the rest of the kept side was in reach. The order could not be given again.

**Cause.** `Fork::ordered_donor` names only the node that gave the order. An expelled node finds other donors by their summaries, but it ignores those of members that its own side has retired.

**Fix.** The node stops answering on an offer from the kept side, and that offer lists the side's members. It remembers them, and each later search also asks three of them. It refuses an offer that has forked from the remembered one, since that comes from its old side or a third, and takes its maker off the list. No message changes.

**A wrong guess.** The first attempt asked only members that the node's own side had retired, and left the rest to summaries. In the simulator that took almost a minute, since few summaries cross a fork.

**Cost.** While the node searches, a member of its old side may make a snapshot in vain.

**Tests.** In the simulator, `orders::a_member_joins_the_kept_side_though_the_node_that_ordered_it_is_lost`, `orders::a_member_whose_side_has_retired_nobody_finds_the_kept_side_too` and `orders::a_member_that_has_lost_the_node_that_ordered_it_joins_no_third_side`.
