# A check that failed during a restart left its service listed

**Found by** an independent test, run by a model, on real processes.

**How it showed.** The service stayed healthy for a whole TTL after its node was back.

**Cause.** `lease run` tried once to end the lease.

**Fix.** It tries until that has worked, and for one TTL when it exits.

**Test.** `commands::agents::an_agent_waits_for_its_node_and_ends_a_lease_whose_check_failed_while_that_was_away`.
