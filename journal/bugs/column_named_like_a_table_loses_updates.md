# A lock on a plain row lost updates if a column had a linearizable table's name

**Found by** an independent test, run by a model.

**How it showed.** A plain table had a column `app`, and a linearizable table had that name too. Blocks with `SELECT … WHERE app = … FOR UPDATE` and lone increments, all on one node, ended with fewer increments than were acknowledged.

**Cause.** Every word that was spelt like a table counted as a locked table. So the block went to the leader, whose changes to plain rows merge with the node's own. A table that was only read beside the locked one, as in a subquery or under `FOR UPDATE OF`, did the same. So did a lock that a rollback had given up.

**Fix.** [SQLite says what a statement opens](../footprints.md), and the translator says which of that a locking clause takes. A rollback to a savepoint gives up the tables that were locked since.

**Test.** `a_commit_needs_the_leader_exactly_if_its_block_holds_a_lock_on_a_claim` and `a_cut_off_node_runs_whatever_needs_no_current_claim` in `crates/meshrow/tests/postgres/routes.rs`.
