# The members of a large cut count as dead one by one

**Found by** [a run on 900 nodes](../where-the-time-goes.md#work-that-a-fault-brings), and then staged on one machine by a model.

**How it shows.** Members that had been cut off for 20 s still had `alive = 1` on fresh nodes. The promise is 10 s.

**Cause.** Outside its region, a member is probed only by the one before it on the ring. If that is cut off too, the next passes over one silent member at a time, at about 3 s each. Only when the rumour has spread does each node begin its own inquiry.

**This is open.** No fix has been tried. The heads of groups could tell the voters each second who has answered, and the voters' verdicts could return the same way.

**Test.** `known_issue_members_of_a_large_cut_count_as_alive_for_over_ten_seconds`, in the simulator.
