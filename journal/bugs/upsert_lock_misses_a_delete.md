# An upsert's lock was void if a rival deleted the row

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** Two transactions each locked a cart, one by an upsert and one by a delete. Both saw that it had no order, added one, and committed.

**Cause.** At the commit the upsert ran again, now as an insert. The test for contention skipped inserts, so the reads under the lock were not
checked.

**Fix.** The test also looks up each inserted key, and finds the rival's delete marker.

**Cost.** One more lookup for each inserted row, only in a transaction that has read under such a lock.

**Test.** `commits::a_row_that_an_upsert_has_locked_…`, in the PostgreSQL suite.
