# A waiter took several holders for one that had vanished

**Found by** an independent test, run by a model, on real processes.

**How it showed.** When free locks' rows were deleted between short jobs, a waiter took the lock from a living holder.

**Cause.** A holder was known by its count of renewals, which began at 0 in each new row.

**Fix.** A takeover names the holder, which is a UUID, and its last renewal. That number now also rises with the leader's time, so one holder does not repeat it either.

**Test.** `commands::locks::a_waiter_does_not_take_a_series_of_holders_for_one_that_has_vanished`.
