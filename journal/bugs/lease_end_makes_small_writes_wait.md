# The end of one lease made all small writes wait for a slow one

**Found by** an independent test, run by a model, of [the fix that ends leases beside a slow write](slow_write_delays_the_end_of_leases.md). No release had it.

**How it showed.** A slow report had read a leased table. Once a lease ended, heartbeats on an unrelated table took 12 to 15 s.

**Cause.** The slow write heard of the end as of a peer's transaction, and every write that passes rests on all of those.

**Fix.** The judge keeps the node's own care for its leases apart from that news. A write rests on it only if it uses a table of leases or a leased table, or if the slow write must redo something for it, since that opens a later view. Any other write has read nothing of the end, so it can come first. The heartbeats now take under 0.1 s.

**Test.** `passing::a_lease_ends_beside_any_slow_write`, which also checks that a write which reads leases still waits.
