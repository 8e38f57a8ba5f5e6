# A saved claim kept a dead node's leased rows in view

**Found by** an independent test, run by a model, of [the fix that counts saved claims in staleness](fresh_node_lacks_a_saved_claim.md). No release had it.

**How it showed.** The leader of three voters went silent during a claim, and another voter restarted, so no handover could pass. After 25 s both still showed the dead node's leased rows, and `meshrow_members` did not show its death.

**Cause.** One figure stood for two facts: that a node keeps up with most voters, and that it holds all that they have saved. Liveness took a node that lacked the second for one that was cut off.

**Fix.** A node now measures both, from the same answers.

| Figure | Who reads it |
|---|---|
| With saved claims | Status, `max_stale`, followers, a replay of stranded writes, and a booted node that waits for a fresh peer |
| Without them | Liveness, the holders and janitors of leases, expiry, a moved voter's doubt, and the choice of whom to ask |

An answer's position and staleness are again those of 0.6.0. The saved claim and the other figure follow them, if they make a difference.

**Cost.** About 20 bytes in such an answer. Nodes of 0.6.0 do not count saved claims, nor does a node that relies on one.

**Test.** `voters_that_lack_a_saved_claim_still_find_its_leader_dead`, in the simulator.
