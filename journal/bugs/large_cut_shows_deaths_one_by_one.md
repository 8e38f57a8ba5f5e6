# The members of a large cut counted as dead one by one

**Found by** [a run on 900 nodes](../where-the-time-goes.md#work-that-a-fault-brings), and then staged on one machine by a model.

**How it showed.** Members that had been cut off for 20 s still had `alive = 1` on fresh nodes. The promise is 10 s.

**Cause.** Outside its region, a member was probed only by the one before it on the ring. If that was cut off too, the next passed over one silent member at a time, at about 3 s each. Only when the rumour had spread did each node begin its own inquiry.

**Fix.** From format 7 [the voters call a roll](../judging-once.md), and so miss any number of members at once. A fleet that is still at format 6 has the fault until its last node is upgraded.

**Tests.** `most_of_a_fleet_that_is_cut_off_counts_as_dead_in_time` and its siblings, in the simulator.
