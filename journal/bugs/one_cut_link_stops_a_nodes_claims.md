# One cut link stopped a node's claims

**Found by** an independent test of 0.6.0, run by a model.

**How it showed.** Only the link between a node and the leader was cut. That node passed schema changes and showed new claims, but its own got `no_majority`.

**Cause.** Requests went only straight to the leader, and the other voters had no reason to choose another.

**Fix.** A node that gets no direct answer also sends through another acceptor, and the leader sends copies back that way. [The journal](../terms-and-decrees.md) has the choices.

**Tests.** `a_node_that_is_cut_off_from_the_leader_alone_makes_claims`, in the simulator, for voters and others, and for cuts in one direction.
