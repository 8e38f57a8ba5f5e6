# A replay on a cut-off node overwrote a newer value

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A node with a stranded write was cut off again, and the fleet changed that row. `stranded replay` without force
succeeded, and after the heal every node had the old value.

**Cause.** The replay judged by the node's own versions and log, and took what it had not received for unchanged.

**Fix.** Without force it first waits until the node holds all that a majority of the voters held when it was asked, and refuses after 10 s.
A replay takes up to about 2 s longer. A write that has yet to reach those voters is concurrent with the replay, as with any other write.

**Test.** `replays::a_node_that_is_cut_off_replays_nothing_without_force`. It fails on the release before.
