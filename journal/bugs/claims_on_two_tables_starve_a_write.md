# Claims on two tables starved a plain write

**Found by** an independent test, run by a model. [The claims' holds](mixed_claim_overwrites_own_nodes_write.md) had caused it.

**How it showed.** Two clients of one node each repeated a claim that also wrote a plain table of its own. A write to both of those tables waited for over 30 s. The end of a lease is such a write, so dead agents' rows stayed live too.

**Cause.** A claim that had made a write wait kept back later claims only on its own tables. So the two streams took turns at blocking the write.

**Fix.** It keeps back all of its node's later claims that use plain tables.

**Cost.** Those wait for up to a round trip, even if they have nothing to do with that write.

**Test.** `once_a_write_has_waited_no_later_claim_goes_before_it`.
