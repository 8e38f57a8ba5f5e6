# In a claim, `meshrow_members.self` is the leader

**Found by** an independent test, run by a model.

**How it shows.** Agents on three nodes each claimed a job for `(SELECT name FROM meshrow_members WHERE self)`. All three got 200, and the row named the leader.

**Cause.** That table shows what its own process sees, and a claim runs in the leader's.

**Fix.** A claim fails if it reads `self`, `alive` or `rtt_ms`. The table itself refuses, so no spelling hides the read. The other columns are the same on every node.

**Tests.** `linearizable::sizes::a_claim_cannot_take_the_leaders_view_of_the_members_for_its_own_nodes`.
