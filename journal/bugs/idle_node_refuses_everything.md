# An idle node refused every request

**Found by** an independent test of a node under stress, run by a model.

**How it showed.** With a budget of 256 MiB, 200 tables and a member absent, a node that had no client left gave 429 to everything, and passed health.

**Cause.** The pool kept 32 idle readers, each with its own parsed schema and compiled statements. They counted against the budget, and past 65% no request ever took or dropped one again.

**Fix.** While over a quarter of the budget is allocated, a thread closes the readers and workspaces that have lain unused for a second or less, but for one in each pool. A node that has refused everything for 30 s all the same fails health.

**Test.** `the_connections_that_a_pool_of_clients_left_idle_are_closed_when_memory_is_short` in `crates/meshrow/tests/node/crowds.rs`.
