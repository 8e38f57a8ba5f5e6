# Two nodes on one machine could expire rows early

**Found by** a model's review of the manual's caveats.

**How it showed.** If their machine's clock was fast, they were two clocks that had passed the deadline.

**Cause.** Clocks were counted by address.

**Fix.** A pong ends with a hash of the kernel's boot id, and each machine counts once. That applies once a node has heard of a second machine since its start, so that a fleet on one machine still sweeps.

**A hole in that fix.** An independent test, run by a model, restarted one of the two while the other machine was paused. It had forgotten that machine, and deleted a row that had 20 minutes left.

**Second fix.** From format 7, the fleet state names two members that are on different machines. A voter writes that record when it hears another machine, and again once either of the two is retired. While it stands, nodes on one machine count once.

**A hole in the second fix.** Another such test moved one of the two members to the other's machine. The record stood, and proved nothing any more. So a voter now also replaces it once both have named one machine, if it hears another. It goes only by peers that it has heard in the last 10 s. With older words, two voters could replace each other's record for ever.

| Option that lost | Why |
|---|---|
| Count once until every member has been heard on this machine | A large fleet's nodes hear few members, so one on a single machine would never sweep |
| The same, but take loopback addresses for this machine | Containers have other addresses, and a tunnel can end at a loopback address |
| Each start names its machine | A boot of all would bring one more transaction from each node |

**Cost.** A few small transactions in a fleet's life, and none if it has one machine. The hole stays open during the upgrade to format 7, and after a move until a voter has heard both members and another machine.

**Tests.** `overlay::clocks::tests::nodes_on_one_machine_have_one_say_in_what_has_passed`. In the simulator's `clocks`: `nodes_on_one_machine_are_one_clock_though_they_have_heard_no_other_since_they_started`, `the_record_of_machines_follows_members_that_move` and `a_fleet_has_one_machine_once_every_member_on_the_others_is_retired`.
