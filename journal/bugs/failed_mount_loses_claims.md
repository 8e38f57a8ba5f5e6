# A failed mount in a fleet of two lost claims

**Found by** an independent test of 0.6.0, run by a model.

**How it showed.** The leader lost its power, and started once with an empty directory. Its last acknowledged claims were then on neither node, though both disks had them.

**Cause.** A replaced member counted as lost, and half of the acceptors lost broke the term. Yet the other half meets every majority.

**Fix.** A term closes as usual while at most half of its acceptors are gone. With more, it waits for the replaced disks, and status names them. Only an operator can give those up. [The journal](../terms-and-decrees.md) has the choices.

**Tests.** In the simulator: `the_other_of_a_pair_keeps_its_bundles_when_the_leader_starts_unmounted` and `a_term_waits_for_the_disks_of_most_acceptors_and_says_so`.
