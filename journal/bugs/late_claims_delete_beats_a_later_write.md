# An unheard claim's delete beats its node's later write

**Found by** an independent test, run by a model. **Still open.** 0.6.0 has it too.

**How it showed.** A node could send, but heard nothing. Its transaction changed a linearizable row and deleted a plain one. That committed, and the client got `unknown_outcome`. Three seconds later the same node confirmed an upsert of the plain row. After the heal, no node had the row.

**Cause.** [The claim's deadline](../mixed-claims.md#a-claim-of-unknown-outcome) gives the later write the later stamp. But the node still has the row, so the upsert is an update, and an update never creates a row. An insert would lose too, since it knows nothing of the delete. A claim that changes a row's key deletes it as well.

**What we tried.** We built the first, and judged the others by reasoning.

| Option | Outcome |
|---|---|
| [Hold the rows until a bundle from after the deadline has arrived](../../experiments/claims/hold-until-known.patch) | The row survives. But the upsert took 20.6 s in a cut that went on for 20 s, and would wait as long as any cut lasts. A claim that searches a table holds all of it, so the node could neither write that table nor end its leases. Holding only for claims that may delete would make this rarer, and no shorter |
| Write such a row as a delete and an insert | That beats every earlier delete, and replaces all cells. So if the claim never ran, it revives a row that a peer has deleted, against "stays deleted" |
| Write the row again once the delete arrives | The row is missing meanwhile, and for good if the node dies first |
| A new kind of insert, which beats only the deletes of its own node's claims | It would be exact. It changes the merge rule, the tombstones and the format, since a bundle's delete does not say which node sent it. This is the one left to try |

**Meanwhile.** The two merge as writes of two nodes do. Retry the claim with its key until it is decided, and only then write those rows.

**Test.** `known_issue_that_an_unheard_claims_delete_beats_a_later_write_of_its_node`.
