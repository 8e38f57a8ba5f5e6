# A block that was sent as one string read old linearizable rows

**Found by** two independent tests, run by models.

**How it showed.** On a cut-off node, `BEGIN; UPDATE routes … WHERE EXISTS (SELECT … FROM owners …); COMMIT` committed a route for a former owner. Sent one by one, it got `57000`.

**Cause.** Statements that come with their commit go straight to the writer. That path had its own rule for waiting, which did not ask whether there was a block.

**Fix.** Every statement asks [one function](../footprints.md) for its route.

**Test.** `a_cut_off_node_runs_no_block_that_reads_a_claim` in `crates/meshrow/tests/postgres/routes.rs`.
