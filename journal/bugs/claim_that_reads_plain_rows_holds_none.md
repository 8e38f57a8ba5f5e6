# A claim that only read plain rows was not serial with its node's writes

**Found by** an independent test, run by a model.

**How it showed.** One session locked an app's plain row, and claimed a hostname for it. Another on the same node locked that row, found no hostname, and deleted the app. Both committed in most rounds, under `SERIALIZABLE` too.

**Cause.** A claim took [a hold](mixed_claim_overwrites_own_nodes_write.md) only if it wrote a plain table.

**Fix.** Such a claim holds the linearizable tables that it writes, against its node's writes that read them. Any other write can come after it, whichever rows that changes, since it has read nothing of the claim's.

Holding the plain rows that it reads would have been simpler. But writes that use only plain tables would then wait for the leader without need, and on a whole table if the claim joins it.

**Cost.** Such a claim takes a turn at its node's writer, and [can wait for a slow write](claim_waits_for_an_unrelated_slow_write.md) that writes the plain tables that it reads. A local read can still show the later write before the claim, as it can lack any claim.

**Tests.** `a_claim_that_reads_a_plain_row_and_a_write_that_reads_its_table_are_serial` and `a_claim_that_only_reads_plain_rows_holds_up_just_the_writes_that_read_its_table`.
