# A claim waited for an unrelated slow write, and kept leases from ending

**Found by** an independent test, run by a model. No release had it.

**How it showed.** A transaction on both kinds of table took 14 s beside a slow report that wrote none of its tables. If it used a leased table, a dead agent stayed live for as long.

**Cause.** There were two waits. A claim that only read plain rows queued behind any slow write that read its linearizable table. And each claim took its turn at the writer as an empty write, which cannot pass once a peer has changed what the slow write searched. The claim [held its rows](../mixed-claims.md) meanwhile.

**Fix.** A claim needs to pass a slow write only if it may come before it, which means that the slow write writes a plain table that the claim reads. Otherwise it comes after, and reaches the judge as news. Its turn then only waits for earlier writes to commit. A claim that writes plain rows is always of this kind once it holds them. All three cases now take no longer than their controls.

Letting the claim simply go would have been wrong. A small write could change what it has read, and also pass the slow write, which has read the claim's table. Each of the three would then come before the next. So beside such a slow write, the claim holds the plain tables that it reads.

We also considered letting leases end until the claim has had its turn. That would have left the claim waiting.

**Tests.** `a_claim_waits_for_no_slow_write_that_leaves_its_plain_tables_alone` and `a_claim_that_only_reads_plain_rows_goes_beside_a_slow_write_that_writes_none_of_them`.
