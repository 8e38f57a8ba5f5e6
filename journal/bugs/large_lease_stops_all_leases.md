# One large lease kept all of a node's leases from ending

**Found by** an independent test, run by a model.

**How it showed.** Once ended leases had over two million rows, none ended again, and dead agents stayed live.

**Cause.** All went in one transaction, which was refused as too large and tried for ever.

**Fix.** [Each job runs by itself, in steps](../own-jobs.md). A lease's end takes at most 5,000 rows of each table. The rest are hidden by then, and follow in parts.

**Test.** `leases::apart::a_large_lease_goes_in_parts_and_whole_before_its_end_is_answered`.
