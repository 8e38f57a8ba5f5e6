# A node acknowledged two requests under the key of an undecided claim

**Found by** a model that read the code.

**How it showed.** A keyed claim got `unknown_outcome`. Its node then ran a plain write with the same UUIDv7, and later acknowledged the claim's retry too.

**Cause.** The node kept a key from the other ways only while its client waited. And a claim's repeat got its reply whatever the node's own replies said.

**Fix.** A keyed claim carries a deadline, 40 s ahead, and the leader runs it in no later bundle. If no answer comes, the node keeps the key from the other ways until it has a later bundle or another term. It then has the outcome, or there will be none. That also holds if the client has gone.

The node keeps that in memory, so a restart forgets it. A second rule covers that case: a node that has run a key as a plain write refuses every claim under it, even a repeat.

**Options that lost.** A file of undecided keys would cost every keyed claim a write. A request that follows the claim through the leader proves nothing, since the claim may still be in the network. A deadline of 2 s would starve claims that wait for large writes.

**Cost.** A claim whose table has become plain gets `overloaded` for up to 40 s, if its first try had an unknown outcome and did not run.

**What remains.** After a restart, two different requests under one key can both take effect. The node acknowledges only one.

**Tests.** `a_claim_of_unknown_outcome_keeps_its_key_from_plain_writes` and `a_node_that_has_run_a_key_as_a_plain_write_acknowledges_no_claim_under_it`.
