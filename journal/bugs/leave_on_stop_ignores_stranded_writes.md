# A node with stranded writes left its fleet at a stop

**Found by** reading.

**How it showed.** With `leave_on_stop`, the node exited with 1 and named its stranded writes. But it had already been retired, so it had to join again before they could be replayed.

**Cause.** Only `member leave` looked for stranded writes before it gave notice.

**Fix.** A stop looks too, and the node stays a member.

**Cost.** None.

**Test.** `with_leave_on_stop_a_node_that_keeps_stranded_writes_stays_a_member` in `crates/meshrow/tests/node/leaving.rs`.
