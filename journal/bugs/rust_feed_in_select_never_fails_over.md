# The Rust feed never left a frozen node inside `select!`

**Found by** an independent test, run by a model. Another model found the two faults around gaps by reading.

**How it showed.** A consumer gave each `next()` one second, and turned to a node that was frozen. It stayed there for ever.

**Cause.** Each cancelled call dropped the attempt to connect, and the next began its 15 s afresh. The feed also counted a node that was down as one with a gap. After a gap it still hid transactions that it had given before, though the tables that its caller then reads may lack them.

**Fix.** The attempt is a task, as a subscription's is. A gap is given only once every node has one, and it clears the record of what was given.

**Cost.** A feed with a gap on one node waits for a spare that is down.

**Tests.** `a_feed_whose_calls_are_cancelled_still_leaves_a_frozen_node` and `a_node_that_is_down_is_not_taken_to_have_a_gap`. No test shows the hidden transactions.
