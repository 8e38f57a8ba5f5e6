# A large schema change stopped its node's writes

**Found by** an independent test of 0.4.0, run by a model.

**How it showed.** 400 `DROP NOT NULL` statements, 24 KB in all, on a table of 600 columns got `unknown_outcome`. The node then refused every write with `no_majority` until it was restarted.

**Cause.** Each change of a column is sent as its table's whole new definition, so the decree had 9.8 MB. Only the client's text was limited. A vote carries its decree in one frame of at most 8 MiB, so the transport dropped it, and the node's writes waited for a vote that could not happen.

**Fix.** The planner refuses a change that would take over 7.5 MiB, with `too_large`, as soon as it gets there. Rows that go with the change get only the room that is left.

**Considered.** Sending only the last definition of each table. A changed default or type acts on the rows between two steps, so that needs its own proof. Splitting a vote over several frames needs a new message.

**Cost.** A new limit, which refuses little that could pass before.

**Test.** `a_change_that_no_vote_could_carry_is_refused_and_the_largest_that_fits_passes` in `crates/meshrow/tests/node/schema_changes.rs`, which fails on 0.4.0.
