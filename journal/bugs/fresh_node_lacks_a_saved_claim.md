# A node counts as fresh while it lacks an acknowledged claim

**Found by** an independent test, run by a model.

**How it shows.** The leader of three voters acknowledged a claim and a delete, and died. Another voter restarted, so no handover could pass. After 20 s both showed the deleted row, and passed `max_stale=5`.

**Cause.** Staleness compares summaries, which leave out the bundles that voters have saved and not applied.

**This is open.** No fix has been tried. A voter's position could name its last saved claim, as [its answer to a starting node](booted_node_lacks_saved_claims.md) does.

**Test.** `known_issue_a_node_counts_as_fresh_while_it_lacks_a_claim_that_all_have_saved`, in the simulator.
