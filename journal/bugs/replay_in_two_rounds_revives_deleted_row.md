# A replay in two rounds brought a deleted row back

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** After a fork, `stranded replay --force` skipped an insert, since its transaction also named a table that the fleet lacked. It replayed the later delete of that row.
Once the table was created, a plain replay wrote the insert, and the row was back on every node.

**Cause.** Only a replay without force held back what followed a skipped transaction. And it took no replay for a rival, not even that of a later transaction.

**Fix.** Every replay notes the rows of what it skips, and holds back later transactions on them. Rows are known by the schema that they were written under, so an effect that fits no
column counts too. Without force, a transaction is also skipped if a later one on its row has been replayed, as an earlier release may have done. No test reaches that second check.

**Cost.** Transactions behind one that does not fit wait for it, even with force.

**Test.** `forked_replays::force_takes_no_transaction_past_a_skipped_one_on_the_same_row`.
