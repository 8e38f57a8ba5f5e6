# A member that restarted quickly counted as dead

**Found by** an independent test, run by a model. It came with [the voters' roll](../judging-once.md), and was in no release.

**How it showed.** Among 16 nodes, a member that restarted in under a second had `alive = 0` on some nodes for up to 2.5 s, mostly when it already served again. That happened in 16 of 27 steps of a rolling restart.

**Cause.** A member that says that it waits gets 3 s to start, but got them only if it had counted as running at the last round. With the roll, a rumour makes it a suspect that stays alive on the voters' word. If that rumour came first, the member lost its 3 s.

**Fix.** A suspect that the voters do not name as dead gets the same time. One that they name gets none, so restarting again and again does not keep a member alive.

**Test.** `a_member_that_restarts_quickly_stays_alive`, in the simulator.
