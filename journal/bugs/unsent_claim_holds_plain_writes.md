# A claim that could not be sent held up plain writes

**Found by** an independent test, run by a model.

**How it showed.** A node on a link of 2 Mbit/s wrote 10 MB, and then got a claim that also wrote a plain row. Its plain writes to that table waited 30 s.

**Cause.** The claim took [its hold](mixed_claim_overwrites_own_nodes_write.md), and only then waited for the large write to reach the voters.

**Fix.** With the hold, it asks the engine whether it would be kept back. If so it lets go, and a request that changes nothing waits in its place. It cannot ask before the hold, which may itself wait for a large write. A linearizable read would not do as the stand-in, since it goes at once, and would stall every node's claims.

**Cost.** One call to the engine for each such claim, and one more round trip after a large write.

**What remains.** After two stand-ins the claim keeps its hold, or a bulk load would starve it.

**Test.** `a_claim_that_waits_for_a_large_write_holds_up_no_plain_write`.
