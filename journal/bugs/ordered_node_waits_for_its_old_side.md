# A node that is ordered to give way waits for its old side

**Found by** an independent test, run by a model.

**How it showed.** Two nodes of five forked off. After the sides met, an operator retired one of the two by force. It answered 503 until the other was retired too, or stopped. Meanwhile its donor made about two snapshots a second.

**Cause, by reading.** `Transfer::on_offer` declines a snapshot that lacks a transaction which this node holds, as long as its author promises to send it. Here the author is on the losing side, so the donor drops its frames.

**Fix.** A node waits for no transaction if the snapshot is of the other side of a fork.

**Tests.** Those of [the node that rejoined the losing side](ordered_node_rejoins_losing_side.md).
