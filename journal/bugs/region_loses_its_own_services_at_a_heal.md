# A region lost its own services at a heal

**Found by** an independent test, run by a model.

**How it showed.** Two nodes were cut off together, and one of their agents had died. From the heal, they lacked that holder's live services for 29 s.

**Cause.** The fix for [a dead agent that came back](dead_agent_returns_at_a_heal.md) made every holder that is cut off hear each agent before it replaced its presence row. The far side's delete of the old row came first.

**Fix.** That rule is undone for a holder with peers on its side. It replaces the row 2 s after it notices the cut, by when it knows whether it is alone. In return, any agent that dies during such a cut shows at the heal until its TTL.

**Test.** In the simulator, `leases::a_dead_agent_hides_no_live_one_from_its_own_region_at_a_heal`.
