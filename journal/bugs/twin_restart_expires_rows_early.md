# A restart lets one wrong clock expire rows early

**Found by** an independent test, run by a model.

**How it showed.** Two nodes shared a machine whose clock was an hour fast. One restarted while the only other machine was paused, and a row went 20 minutes early.

**Cause.** A node forgets at each start that the fleet has several machines, and then [counts each node's clock](one_clock_counts_twice.md).

**Fix.** None yet. The node would have to store that it has heard another machine.

**Test.** None yet.
