# A dead agent comes back after a second cut

**Found by** an independent test, run by a model.

**How it showed.** A holder was cut off alone, was back for 3 s, and was cut off again. An agent that died in the second cut showed at the heal, until its TTL.

**Cause.** The first heal deleted the holder's presence row. A holder with no row writes one even while it is alone, and no janitor has seen that one.

**Fix.** None yet. If it wrote no row while alone, its own readers would lack its live services for the whole cut.

**Test.** `leases::known_issue_a_holder_that_is_alone_and_has_no_presence_row_writes_one_that_no_janitor_sees`, in the simulator's tests, shows the cause.
