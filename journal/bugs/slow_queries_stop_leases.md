# Slow queries kept leases from ending

**Found by** an independent test, run by a model.

**How it showed.** While clients' queries filled every slot, a node with many leases ended none.

**Cause.** Each round began by reading the leases, in a client's slot, and gave up if that failed.

**Fix.** [Each job runs by itself, in steps](../own-jobs.md). The node's own reads have their own threads, and deletes wait for no read.

**Test.** `leases::apart::slow_queries_in_every_slot_keep_no_lease_from_ending`.
