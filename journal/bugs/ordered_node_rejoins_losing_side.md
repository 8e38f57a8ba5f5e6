# A node that is ordered to give way joins the losing side again

**Found by** an independent test, run by a model.

**How it showed.** A region of two nodes forked off. After the sides met, an operator retired one of the two by force. It returned as a new, healthy member of the losing side, with that side's schema and rows.

**Cause.** It took its snapshot from its neighbour. By reading, `rank_donors` also offers peers of the old side, and `Transfer::on_offer` accepts either side's snapshot once the node is expelled.

**Still open.** We have tried no fix. The node should take only a snapshot of the side that gave the order, and must then not [wait for its old side](ordered_node_waits_for_its_old_side.md). Retiring all of the losing side in one command avoids it.

**Test.** `images::known_issue_a_node_that_is_ordered_to_give_way_waits_for_its_old_side_or_rejoins_it`.
