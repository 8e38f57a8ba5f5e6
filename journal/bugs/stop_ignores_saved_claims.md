# A stop's exit status ignored saved claims

**Found by** an independent test, run by a model, from the code.

**How it showed.** In the simulator, a leader acknowledged a claim that one other voter had saved, and lost its power. That voter was stopped, and said that its directory could be deleted, though no running node had the claim.

**Cause.** A stopping node compares what it has applied with its peers' summaries. A saved bundle is in no summary.

**Fix.** It notes the last claim that it has only saved when its writes end. It is not safe until that is applied or dropped, and then asks its peers again. If the term cannot be closed, it exits with 1. A claim that comes later is from a leader that runs, like any later write of a peer.

**An option that lost.** The node could take no more bundles once it stops. But when a whole fleet stops under load, the slowest node's last claims would then find no majority.

**Test.** `a_voter_is_not_spared_while_it_may_have_the_only_copy_of_a_saved_claim`.
