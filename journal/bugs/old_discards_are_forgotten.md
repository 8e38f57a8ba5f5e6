# The fleet forgot old discards

**Found by** reading.

**How it showed.** In the simulator, the first of 1,099 discards was no longer on record. An old retired disk would have listed that write again.

**Cause.** The fleet state kept only the latest 1,024 ranges.

**Fix.** From format 5 it keeps them all. Those forgotten earlier stay forgotten.

**Cost.** About 24 bytes in the fleet state for each range, for ever.

**Test.** `a_discard_stays_final_however_many_follow` in `testing/sim/tests/sim/churn.rs`.
