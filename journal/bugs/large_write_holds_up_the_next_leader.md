# A voter's large write held up the next leader

**Found by** an independent test of 0.6.0, run by a model.

**How it showed.** The leader died while another voter's 20 MB crossed a thin link. Every node's claims failed for 45 s.

**Cause.** That voter closed the term. A decree is published as a write of its proposer, so it waited behind the large one.

**Fix.** A voter asks the acceptors whether they have its large writes. Until most do, it leaves the others three seconds to close the term, and as a leader it puts off its own handover. Having every voter publish the decree would not do, since the new leader's first bundle depends on its own copy. [The journal](../terms-and-decrees.md) has the choices.

**Tests.** `a_voters_large_write_does_not_hold_up_the_next_term`, in the simulator.
