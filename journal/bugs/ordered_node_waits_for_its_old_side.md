# A node that is ordered to give way waits for its old side

**Found by** an independent test, run by a model.

**How it showed.** Two nodes of five forked off. After the sides met, an operator retired one of the two by force. It answered 503 until the other was retired too, or stopped. Meanwhile its donor made about two snapshots a second.

**Cause, by reading.** `Transfer::on_offer` declines a snapshot that lacks a transaction which this node holds, as long as its author promises to send it. Here the author is on the losing side, so the donor drops its frames.

**Still open.** We have tried no fix. The wait should not apply across a fork. Retiring all of the losing side in one command avoids it.

**Test.** None shows the wait itself. `images::known_issue_a_node_that_is_ordered_to_give_way_waits_for_its_old_side_or_rejoins_it` stages this fork and would catch it, but in our runs its node [rejoined the losing side](ordered_node_rejoins_losing_side.md) instead.
