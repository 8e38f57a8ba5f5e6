# A node that is ordered to give way joins the losing side again

**Found by** an independent test, run by a model.

**How it showed.** A region of two nodes forked off. After the sides met, an operator retired one of the two by force. It returned as a new, healthy member of the losing side, with that side's schema and rows.

**Cause.** It took its snapshot from its neighbour. Once a node had stopped answering, `Transfer::on_offer` accepted either side's snapshot, and the nearest donor came first.

**Fix.** Such a node takes only a snapshot of a side that has retired it, and no longer seeks donors on its old side. The order used to lapse after ten minutes. It now stands until the node restarts, or another member runs where the order came from. The node also does not [wait for its old side](ordered_node_waits_for_its_old_side.md).

**Cost.** If the kept side falls out of reach just then, the node answers nothing until that returns. A restart puts it back on its old side, as the member that it was.

**Tests.** `images::a_node_that_is_ordered_to_give_way_neither_waits_for_its_old_side_nor_rejoins_it`, and in the simulator `forks::a_member_that_is_ordered_over_alone_joins_the_kept_side_while_its_old_side_runs`. The simulator had expected a newcomer to hold the writes of both sides of a fork. It now expects those of its own.
