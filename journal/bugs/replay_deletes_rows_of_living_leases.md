# A replay deleted the rows of living leases

**Found by** an independent test, run by a model.

**How it showed.** After a fork was mended, `stranded replay` exited with 0 and deleted the rows of every lease on the side that was kept. Their renewals still passed, so no agent registered again.

**Cause.** The losing side's janitor had swept the members that it forced out, and those transactions were stranded like a client's. The replay left out their effects on the lease tables, and kept the deletes of rows.

**Fix.** A replay first notes each holder whose leases the stranded transactions delete, and leaves out the deletes of its rows. Any other transaction that only deletes rows of a member's leases may be a sweep too, and needs `--force`. A mark on janitors' transactions would need a new format, and would not help with those that 0.6.0 wrote.

**Test.** `leases::beside::a_replay_deletes_no_row_of_a_holder_that_only_the_losing_side_retired`.
