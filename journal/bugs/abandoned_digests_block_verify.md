# Abandoned digests blocked `verify`

**Found by** an independent test of a node under stress, run by a model.

**How it showed.** After 3,000 requests for `/v1/digest` whose clients hung up, the node scanned for many minutes, and `verify` timed out.

**Cause.** Each request spawned a task before it had its turn, and nothing ended those.

**Fix.** The request itself waits for its turn, so it leaves the queue with its client. The scan that has begun keeps the turn until it ends. The check of the file's structure had the opposite fault, and gave up its turn while it still ran. Both now go through one function.

**Test.** `scans_for_clients_that_have_gone_do_not_hold_up_verify` in `crates/meshrow/tests/node/stalls.rs`.
