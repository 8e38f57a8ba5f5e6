# A block that locked a linearizable row and wrote nothing committed though the row had changed

**Found by** two independent tests, run by models.

**How it showed.** A client ran `SELECT … FOR UPDATE`, its node was cut off, and another node changed the row. `COMMIT` succeeded.

**Cause.** A block without changes was checked on the node's own copy.

**Fix.** If it has locked linearizable rows, the node first waits for every acknowledged write to them. It writes nothing, so that check is as good as the leader's.

**Test.** `a_commit_needs_the_leader_exactly_if_its_block_holds_a_lock_on_a_claim` in `crates/meshrow/tests/postgres/routes.rs`.
