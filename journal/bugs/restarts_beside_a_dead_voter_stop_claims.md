# Restarts beside a dead voter stopped claims

**Found by** an independent test of 0.6.0, run by a model.

**How it showed.** With one of five voters down, two others restarted within a second or so. Every claim then got `no_majority` until the fifth was back, and status said nothing.

**Cause.** A term closed only with most of the very runs that it named, or with every member. A restarted voter never counted, since nothing showed that it still had its bundles.

**Fix.** The mark now covers the bundles, and a run that reaches it answers for the named one. A voter that cannot close a term names those that it waits for in its status. [The journal](../terms-and-decrees.md) has the choices.

**Tests.** `voters_whose_processes_restart_beside_a_dead_one_resume_claims` on real processes. In the simulator, each history of `claims_are_ordered_with_the_decrees_around_them` ends with this case.
