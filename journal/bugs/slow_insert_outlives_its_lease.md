# A slow insert outlived its lease

**Found by** an independent test, run by a model.

**How it showed.** A slow transaction inserted a leased row, the lease was ended meanwhile, and both got 200. The row stayed for up to 10 s.

**Cause.** The lease was checked only as the row was inserted, and its end then passed the slow write.

**Fix.** A slow write or an undo lists the leases that it gives rows, on its own thread. The writer checks those again at the commit.

**Test.** `leases::apart::a_slow_write_inserts_no_row_under_a_lease_that_has_ended_meanwhile`.
