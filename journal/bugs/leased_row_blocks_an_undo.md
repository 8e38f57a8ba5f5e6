# One leased row blocked a whole undo

**Found by** two independent tests, run by models.

**How it showed.** A mistaken delete of 100 routes and one leased row could not be undone, even by force, and even once the lease had ended.

**Cause.** The rule that only a lease's holder inserts its rows was checked on the finished plan, where one row failed all.

**Fix.** It is asked for each row. A row of an ended lease is left out and listed, since it would be gone anyway. One of another node's lease needs force.

**Test.** `rows_of_ended_leases_are_left_out_and_by_force_those_of_other_nodes` in `crates/meshrow/tests/node/history/keeping.rs`.
