# A gatherer that stalled vouched for dead members

**Found by** an independent test, run by a model. It came with [the voters' roll](../judging-once.md), and was in no release.

**How it showed.** A region's gatherer ran for 0.4 s and stood for 0.65 s, over and over. A neighbour that was killed still had `alive = 1` on every node after 40 s, and its leased rows were still routed.

**Cause.** An answer to the roll counted until a tick found a later call overdue. A tick after a stall skips that check, since answers may be waiting to be read. Here every tick came after a stall, and the gatherer still answered the voters in time.

The simulator showed a second case. A gatherer that resumed after a long pause answered the waiting calls with its old list. The voters then took a member for alive that they had already found dead.

**Fix.** An answer counts for 2 s from the call, whatever the ticks do. Checking at every other stalled tick would have mended only the first case.

**Cost.** A gatherer that stalls for over a second may name nobody for a moment. The voters then inquire after its group, which kills nobody.

**Tests.** `a_gatherer_that_runs_in_bursts_keeps_no_dead_neighbour_alive` and `a_gatherer_that_resumes_revives_no_neighbour_that_died_meanwhile`, in the simulator.
