# A slow insert wiped out an update that its own node had confirmed

**Found by** an independent test, run by a model.

**How it showed.** A peer inserted a row while a slow `INSERT OR IGNORE` ran. A client of the slow write's node updated that row. The slow write then inserted the row again, over both.

**Cause.** Only a passer's own effects were judged. An update does not change which rows exist, so it passed. But it rested on an insert that the slow write's view lacked.

**Fix.** A passer [brings in all that its node has applied](../passing-beside-peers.md). Here the slow write finds that it has written the peer's key, and runs again.

**Test.** `a_passer_brings_in_the_rows_that_peers_have_written` in `crates/store/tests/store/passing.rs`, and the crowded episodes of `crates/disk/tests/serial`.
