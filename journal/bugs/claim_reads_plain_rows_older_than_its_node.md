# A write to a linearizable table read plain rows older than its node had shown

**Found by** an independent test, run by a model.

**How it showed.** With no fault, a session read that a row was gone and a counter was 100. Its next transaction stored a claim for that row, and set the counter to 1 with `n = n + 1`.

**Cause.** The leader keeps its copy for up to 100 ms, and may also lag. It moved on sooner only for the node's own writes and the tokens in `after`.

**Fix.** A transaction that uses plain tables follows every write that its node has shown. A first fix followed only what the client was known to have seen, which left out reads before the transaction.

**Test.** `a_write_finds_the_rows_that_its_node_has_shown` in `crates/meshrow/tests/node/write_options.rs`.
