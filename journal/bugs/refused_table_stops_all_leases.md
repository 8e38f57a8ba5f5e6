# A refused table kept all of a node's leases from ending

**Found by** an independent test, run by a model.

**How it showed.** A holder that refused one leased table ended no lease, so dead agents stayed live in the other tables, on every node.

**Cause.** One transaction deleted from every leased table.

**Fix.** [Each job runs by itself, in steps](../own-jobs.md). If that transaction fails, the leases go alone and each table follows by itself.

**Test.** `leases::apart::a_table_that_the_holder_refuses_is_named_and_holds_up_no_other`.
