# A block with DDL and a claim overwrote each other

**Found by** an independent test, run by a model.

**How it showed.** Clients of one node added 1 to a plain row in claims, and in `BEGIN; CREATE TABLE …; UPDATE …; COMMIT`. Of 97 increments, 7 were lost.

**Cause.** Such a block makes its rows on a view, and never asked for [the claims' holds](mixed_claim_overwrites_own_nodes_write.md).

**Fix.** It takes a place in their line, for all tables, and keeps that until its vote is over. It does so only after its barricade is up. The other order can deadlock: the barricade waits for a slow write, that for a claim, and that for the block.

**Cost.** Its node's claims that write plain rows wait for the vote, as plain writes do.

**A second fault.** If the vote's outcome was unknown, the block gave its place up, and could still pass. A claim now also waits for every barricade whose migration has been made, and those outlast a restart. Like a plain write, it gets `no_majority` once the voters have been silent for 2 s.

**Tests.** `nor_do_claims_and_its_blocks_that_change_the_schema` and `an_offered_migration_barricades_writes_across_restarts_until_it_is_settled`.
