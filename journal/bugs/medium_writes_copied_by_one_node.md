# One node made every region's copy of medium transactions

**Found by** an independent test of large fleets, run by a model.

**How it showed.** With no fault, 140 transactions of 200 KB took 35 s to reach 60 regions. Over links of 40 Mbit/s, 4 MB in transactions of
100 KB took 47 s.

**Cause.** An exit never handed the pieces of a transaction of 64 to 256 KiB to other nodes for copying, however long its queue was. It took
its uplink for 240 Mbit/s whatever came of that. And what it dropped was [pulled from it too](large_write_pulled_from_origin_by_all.md).

**Fix.** An exit shares out such pieces once it has 300 ms of copying queued, which one transaction alone hardly causes. It pushes
[only a trickle into a jammed link](slow_link_catches_up_late.md), and leaves the rest to pulls, which now spread over the fleet.

| Case | Before | After |
|---|---|---|
| 140 of 200 KB | 35 to 38 s; the busiest node sent 1,350 MB | 11 s; 100 MB |
| 40 of 100 KB, at 40 Mbit/s | 47 to 49 s; 230 to 256 MB | 12 to 13 s; 57 to 63 MB |

The later runs were debug builds on 32 cores, at load averages of 40 to 88. With the changes to push alone, the second case took 24 s and 132 MB.

**Cost.** The pieces that an exit hands over cross between regions twice.

**Test.** `a_burst_of_any_size_of_transaction_is_copied_by_many_nodes` in `testing/sim/tests/sim/relays.rs`.
