# A client that hung up did not pay for its linearizable rows

**Found by** an independent test of drivers, run by a model.

**How it showed.** A token with `rows_per_second=10` wrote thousands of rows in 3 s, by closing each connection before the reply.

**Cause.** The rows were charged in the client's future, once the leader had answered. A hang-up dropped that future, and with it the request's share of the memory for waiting requests.

**Fix.** A request that is dropped is withdrawn. If it has already left, a task takes it over, keeps its share, and charges its rows when the answer comes.

**Test.** `a_client_that_hangs_up_pays_for_its_rows` in `crates/meshrow/tests/node/write_options.rs`.
