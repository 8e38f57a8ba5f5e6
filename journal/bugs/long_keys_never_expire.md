# Rows with long keys never expired from a linearizable table

**Found by** an independent test, run by a model.

**How it showed.** Once a thousand rows with keys of over 1 KiB were due, no row of the table expired again.

**Cause.** The sweep always took 1,000 rows, and the leader refuses over 1 MiB of changes.

**Fix.** [Each job runs by itself, in steps](../own-jobs.md), and a step that is too large is halved.

**Test.** `leases::apart::rows_with_long_keys_expire_from_a_linearizable_table`.
