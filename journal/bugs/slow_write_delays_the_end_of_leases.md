# A slow write kept its node's leases from ending

**Found by** an independent test of [judging peers' rows with each passer](../passing-beside-peers.md), run by a model. That change had caused it.

**How it showed.** A peer inserted one row into a table that a slow `INSERT … SELECT` had scanned. A lease of 2 s on the slow write's node then stayed live everywhere until that write ended, though it used none of the lease's tables.

**Cause.** Every write of the node counted as resting on that peer's row, and so had to wait. The node's own deletes for leases did too.

**Fix.** Those use only the tables of leases and leased tables, and no client's earlier read has a part in them. If the slow write uses none of those, either order gives the same, so they pass without bringing in peers' rows.

**What remains.** They still wait for a slow write that uses a leased table, or reads the members or the schema.

**Test.** `a_lease_ends_beside_a_slow_write_that_is_behind_a_peer_unless_that_uses_leases`.
