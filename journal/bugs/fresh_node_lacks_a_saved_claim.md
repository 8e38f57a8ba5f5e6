# A node counts as fresh while it lacks an acknowledged claim

**Found by** an independent test, run by a model.

**How it shows.** The leader of three voters acknowledged a claim and a delete, and died. Another voter restarted, so no handover could pass. After 20 s both showed the deleted row, and passed `max_stale=5`.

**Cause.** Staleness compared positions, which left out the bundles that voters had saved and not applied.

**Fix.** A voter's answer now names its last saved claim, and counts only once the asker has applied that. If the claim is dropped, a later answer takes that one's place. [Liveness goes by a figure without such claims](saved_claim_keeps_dead_holder_routed.md).

A voter is also its own witness, but now only as of the last time by which it has applied all that it had saved. It cannot simply stop counting itself while it has such a claim: under steady claims, two voters of three would then never be fresh.

**Cost.** While a term with such a claim cannot be closed, nodes grow stale, even for clients of plain tables, and even if the claim was never acknowledged.

**Tests.** In the simulator: `a_node_is_stale_while_it_lacks_a_claim_that_voters_have_saved` and `two_voters_of_three_stay_fresh_while_claims_never_pause`.
