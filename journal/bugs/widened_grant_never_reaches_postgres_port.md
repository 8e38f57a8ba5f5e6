# A follower's PostgreSQL port did not see the tables of a wider grant

**Found by** an independent test, run by a model.

**How it showed.** HTTP gave the new table's rows, and even new sessions got "no such table", until the next schema change.

**Cause.** The port kept the schema under the number of its decree. A follower's tables also change with its grant, and the two sides of a fork share numbers.

**Fix.** The port, the write path and the sweep of leases keep it under a count of the node's own, which rises in those cases too. The fork's case comes from reading, and has no test.

**Test.** `sessions_of_the_postgres_port_see_the_tables_of_a_wider_grant` in `crates/meshrow/tests/node/followers/grants.rs`.
