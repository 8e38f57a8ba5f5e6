# The token of a linearizable write did not cover what its client had seen

**Found by** two independent tests, run by models.

**How it showed.** A block read a plain table, stored what it found in a linearizable one, and committed. With its token, a node behind a thin link showed the claim beside the older plain rows. The same happened to what a token in `after` had found.

**Cause.** The token was made from the leader's bundle alone. Reads under `READ COMMITTED` never reach the leader.

**Fix.** If the client has read, or has passed a token with a position, the reply has the node's own position. If the transaction uses plain tables on the leader, it needs the leader's position instead, so the leader first waits for all that the node has shown. [The decision](../one-write-path.md) has the options.

**Test.** `a_writes_token_covers_what_its_client_has_seen` in `crates/meshrow/tests/node/write_options.rs`.
