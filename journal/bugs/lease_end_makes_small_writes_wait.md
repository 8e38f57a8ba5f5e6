# The end of one lease makes all small writes wait for a slow one

**Found by** an independent test, run by a model, of [the fix that ends leases beside a slow write](slow_write_delays_the_end_of_leases.md). No release has it.

**How it showed.** A slow report had read a leased table. Once a lease ended, heartbeats on an unrelated table took 12 to 15 s.

**Cause.** The slow write heard of the end as of a peer's transaction, and every write that passes rests on all of those.

**What failed.** [A patch](../../experiments/claims/pass-a-leases-end.patch) let a write pass unless it used leases or a leased table, and the heartbeats took under 0.1 s. Another independent test then showed orders that were not serial: a write can learn of the end from a claim or from a peer's write. To be right, all news after the end would have to carry it, and in a fleet with steady writes that is the same wait. So we undid the patch.

**This is open.** The fix that caused it stays, since without it dead services were routed to for as long.

**Test.** In `passing::a_lease_ends_beside_any_slow_write`, the cases with no peer show the wait.
