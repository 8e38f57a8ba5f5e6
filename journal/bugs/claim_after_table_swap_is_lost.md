# A claim went to a table that had been replaced

**Found by** an independent test of 0.6.0, run by a model.

**How it showed.** The leader was paused while another node swapped a linearizable table for a new one. A claim that was then sent to the leader got 200, and was in no table. A second claim of that name won too.

**Cause.** A request followed only its own node's schema, and nothing told the leader that a change had passed.

**Fix.** The leader halts before such a change is offered, and goes on only once it has the new schema. The first plan was that voters refuse older bundles. A model showed that a handover still keeps those. [The journal](../terms-and-decrees.md) has the choices.

**Tests.** `a_claim_that_is_sent_after_a_swap_of_its_table_goes_to_the_new_one` on real processes, and `claims_are_ordered_with_the_decrees_around_them` in the simulator.
