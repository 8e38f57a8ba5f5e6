# A slow write kept its node's leases from ending

**Found by** an independent test of [judging peers' rows with each passer](../passing-beside-peers.md), run by a model. That change had caused it.

**How it showed.** A peer inserted one row into a table that a slow `INSERT … SELECT` had scanned. A lease of 2 s on the slow write's node then stayed live everywhere until that write ended, though it used none of the lease's tables.

**Cause.** Every write of the node counted as resting on that peer's row, and so had to wait. The node's own deletes for leases did too.

**Fix.** The first let them pass only a slow write that used no leased table, and did not read the members or the schema. Now the node's care for its leases never waits. If it cannot pass in the usual way, the slow write hears of it as of a peer's transaction. That is how every other holder's leases end already.

Starting the slow write again would have kept one order for all. But on a node whose leases come and go, it would then never finish.

**Cost.** A slow write can go by a lease that has ended just before it commits. A client's write after that end comes after the slow one, and so [waits for it](lease_end_makes_small_writes_wait.md).

On a node with 150,000 leased rows, leases ended 0.26 to 0.37 s after their TTL, beside updates and deletes of that table that took 12 to 23 s.

**Still open.** Readers can therefore see a lease's rows go, and only later a slow write that has copied them. One order for all needs either the end to wait, as in 0.6.0, or the slow write to start again at each end. `known_issue_a_slow_write_goes_by_a_lease_that_readers_have_seen_end` shows it.

**Tests.** `passing::a_lease_ends_beside_any_slow_write`, and on a process `leases::apart::a_slow_write_that_reads_leases_and_members_keeps_no_lease_from_ending`.
