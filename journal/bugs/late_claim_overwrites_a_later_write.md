# A late claim overwrote its node's later write

**Found by** a model that read the code.

**How it showed.** The leader was paused, and a transaction on both kinds of table got `unknown_outcome`. Its node was then cut off, and confirmed a plain write to the same row. The leader resumed and ran the claim, which won everywhere.

**Cause.** The node forgot the claim when it gave up. The claim took its stamp whenever the leader came to run it.

**Fix.** It carries [a deadline](../mixed-claims.md#a-claim-of-unknown-outcome), and its node lets go of its rows only once its own stamps have passed that.

**Test.** `a_claim_that_runs_late_overwrites_no_later_write_of_its_node`.
