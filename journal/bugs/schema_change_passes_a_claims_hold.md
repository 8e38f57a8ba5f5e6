# A block with DDL and a claim overwrote each other

**Found by** an independent test, run by a model.

**How it showed.** Clients of one node added 1 to a plain row in claims, and in `BEGIN; CREATE TABLE …; UPDATE …; COMMIT`. Of 97 increments, 7 were lost.

**Cause.** Such a block makes its rows on a view, and never asked for [the claims' holds](mixed_claim_overwrites_own_nodes_write.md).

**Fix.** It takes a place in their line, for all tables, and keeps that until its vote is over. It does so only after its barricade is up. The other order can deadlock: the barricade waits for a slow write, that for a claim, and that for the block.

**Cost.** Its node's claims that write plain rows wait for the vote, as plain writes do.

**What remains.** If the vote's outcome is unknown, such claims go on, and the block may yet pass.

**Test.** `nor_do_claims_and_its_blocks_that_change_the_schema`.
