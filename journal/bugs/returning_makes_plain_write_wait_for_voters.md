# A plain write failed on a cut-off node if its results were binary

**Found by** an independent test, run by a model.

**How it showed.** asyncpg sent `INSERT INTO routes SELECT name FROM hostnames RETURNING name` outside any block, and got `57000`. From psql it committed.

**Cause.** Such a write is rehearsed first, and every rehearsal waited as if it were between `BEGIN` and `COMMIT`. So did several statements that were sent together without a block.

**Fix.** Every statement asks [one function](../footprints.md) for its route.

**Test.** `a_cut_off_node_runs_whatever_needs_no_current_claim` in `crates/meshrow/tests/postgres/routes.rs`.
