# A dead agent comes back after a second cut

**Found by** an independent test, run by a model.

**How it showed.** A holder was cut off alone, was back for 3 s, and was cut off again. An agent that died in the second cut showed at the heal, until its TTL.

**Cause.** The first heal deleted the holder's presence row. A holder with no row writes one even while it is alone, and no janitor has seen that one.

**Fix.** The holder still writes that row, or its own readers would lack its live services for the whole cut. But it deletes the row as soon as it hears a peer, and then awaits each agent, as after a single cut. The same goes for a row that it put back in the 3 s before it found itself alone.

In the simulator the agent showed for 26 to 33 s, with a TTL of 40. With the fix it did not show in 59 of 60 runs, and for 0.1 s in the other.

**Other options,** which were not built.

| Option | Why not |
|---|---|
| Withdraw the row after every cut, pause or restart | A quick restart would hide services that no janitor had hidden |
| Give that row a fixed key, which janitors delete unseen | A janitor that missed the short heal deletes nothing. A late delete would hide a holder that is back |

**What remains.** The row can reach peers just before its delete does, so the agent can show for a moment. A holder that also restarts during the second cut forgets to delete it.

**Test.** `leases::an_agent_that_dies_in_a_second_cut_does_not_stay_at_the_heal`, in the simulator. `known_issue_a_holder_that_restarts_in_a_second_cut_shows_a_dead_agent_at_the_heal` shows the rest.
