# The leader spreads a row that `choose` has just replaced

**Found by** an independent test, run by a model.

**How it shows.** A client kept adding 1 to a balance while the operator chose a sound node's rows. In about half of the tries, every node ended with the leader's damaged balance plus 1.

**Cause.** The leader's private copy is up to 100 ms old. A choice replaces rows and lifts the refusal, and neither renewed that copy.

**Fix.** If the set of refused tables has changed since the copy was made, the bundle is thrown away and run again on a new copy. The check comes after the run, since a refusal can end during one.

**Tests.** `audit::leading::the_leader_runs_no_write_on_a_row_that_a_choice_has_just_replaced`.
