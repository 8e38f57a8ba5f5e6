# A clean leave logged a warning

**Found by** an independent test, run by a model.

**How it showed.** After `meshrow member leave` had succeeded, the node's log warned that its disk might be rolled back or cloned. It also said that the node was starting again from a snapshot.

**Cause.** A node reported every retirement of its member in that way, even one that it had asked for.

**Fix.** A node that has asked to leave logs no such warning, and reports that it has left.

**Test.** `leaving::most_voters_leave_at_once_and_their_last_writes_stay`.
