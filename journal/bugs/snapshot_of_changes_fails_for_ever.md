# A node that had missed many schema changes never caught up

**Found by** an independent test, run by a model. 0.4.0 has the bug too.

**How it showed.** A node was cut off during 300 schema changes, and more writes than the logs keep. In the 45 s after the heal it began 32 snapshots, and installed none. It went on answering with its old rows.

**Cause.** A file keeps its last 256 schema changes, or 4 MiB of them, so an image of changed rows could not bring that node's schema up to date. After such a failure a node asks for the whole file. But the end of an install cleared that note, whether or not it had succeeded. So the fallback worked only if the merge failed before the image's last chunk had come.

**Fix.** The note stays after a failed install, unless the node has meanwhile got all that the image had.

**Cost.** After any failed install of changed rows, the next snapshot is of the whole file. The first, useless image is still fetched.

**Test.** `a_node_that_has_missed_more_schema_changes_than_peers_keep_catches_up` in `crates/meshrow/tests/node/catch_up.rs`, which fails without the fix. The simulator's installs fail only when they are overtaken, so it cannot reach this.
