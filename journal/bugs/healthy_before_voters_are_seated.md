# A new fleet was healthy before its voters were seated

**Found by** the project's own tests. The benchmark hung in 2 of 12 runs, and later a test of `fleet wipe` failed once on a busy machine.

**How it showed.** A node was wiped just after every node of a new fleet had passed health. The fleet then needed force. In the failed test
the wiped founder never answered again; its logs were not kept, so that this was the cause is inferred.

**Cause.** A new member answered at once, and got its seat among the voters about 0.3 s later. Until then the founder was the only voter: in
12 of 12 fleets of three, it still was when the last node passed health.

**Fix.** For 5 s after it joins, a node fails health while the fleet has members for more voters than it has. It answers clients meanwhile.
Earlier, only the tests had been changed, to wait.

**A first attempt** took a node for new if its engine had been in the state `Joining`, which a quick admission skips.

**What remains.** The wait is bounded, since a fleet with a member down may never fill a seat. Shrinking from two nodes to one still needs
force if the voter is the one that has gone.

**Test.** `joining::a_new_fleet_has_seated_its_voters_once_every_node_is_healthy`. It fails on the release before.
