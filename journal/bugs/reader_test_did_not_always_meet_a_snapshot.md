# A test of outside readers did not always meet a snapshot

**Found by** CI, once. `one_stock_connection_stays_current_through_restarts_a_schema_change_and_a_snapshot` gave up waiting for a snapshot to be counted.

**Cause.** The node's log shows that it fetched an image and rightly refused it, since it had meanwhile pruned further than the image. It then got every row with no snapshot, and the reader saw nothing wrong.
The test took for granted that the first image is installed.

**Fix.** The test stages its partition again, up to three times, if no snapshot was installed. Every round has all the checks, and it still fails without a snapshot.
