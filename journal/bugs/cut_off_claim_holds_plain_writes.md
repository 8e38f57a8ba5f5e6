# A cut-off node's claims held up its plain writes

**Found by** a model that checked [the proof that such writes must wait](../mixed-claims.md).

**How it showed.** A node was cut off, and a client kept sending it a transaction on both kinds of table. Each plain write to those rows took up to 2 s, for as long as the cut lasted.

**Cause.** The claim took its hold, and only then waited for a leader. The proof covers only a claim that has left its node.

**Fix.** The engine says that it would keep a claim back if it has no leader, as it does [for a large write](unsent_claim_holds_plain_writes.md). The claim then lets go, and a request that changes nothing waits in its place.

**Cost.** One more round trip for such a claim, if it comes during a change of leader.

**Test.** `a_claim_that_has_no_leader_to_go_to_holds_up_no_plain_write`.
