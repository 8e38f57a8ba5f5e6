# A claim and a plain write of one node overwrote each other

**Found by** an independent review of the manual against its promises, by a model.

**How it showed.** One client added 1 to a plain row in a transaction that also wrote a linearizable table. Another client of the same node added 1 in a plain write. Increments were lost.

**Cause.** The claim ran on the leader, and came back like a peer's transaction. Its node's writes went on meanwhile.

**Fix.** Such a claim holds the plain rows that it uses until it is answered, and its node's writes to those wait. It and a slow write that share a table go in the order in which they came. Claims that overlap could keep a write out for ever, so once one has waited, later claims wait until it has had its turn.

[The claim cannot give way in place of the write.](../mixed-claims.md) So this is a third case in which a plain write waits for other nodes. At first it held whole tables, and so held up writes that had nothing to do with it.

**What remains.** A plain write that follows an `unknown_outcome` wins over the claim, but [cannot build on it](../mixed-claims.md#a-claim-of-unknown-outcome). And if large writes keep coming, a claim keeps its hold on the third try, so that it is not starved. Plain writes then wait with it.

**Two faults in that fix** have entries of their own: [a block with DDL passed the hold](schema_change_passes_a_claims_hold.md), and [a claim held its tables before it could be sent](unsent_claim_holds_plain_writes.md).

**Tests.** Those in `crates/meshrow/tests/node/linearizable/mixed.rs`, and `a_claim_that_names_its_rows_holds_up_no_write_to_others`.
