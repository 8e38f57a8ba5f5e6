# An empty node could pull a little before its snapshot, and so install it slowly

**Found by** the test suite, on a heavily loaded machine.

**How it showed.** A wiped node's snapshot went through its WAL, as only that of a node with data should. It happened once, and not in 13 more runs.

**Cause.** The simulator showed one way, which that run may or may not have taken. A push that reached the node before a peer's summary did waited in its
inbox, and the node pulled the start of that origin. It was then no longer empty.

**Fix.** An empty node pulls only what a summary shows.

**Test.** `an_empty_node_that_needs_a_snapshot_pulls_nothing_for_the_pushes_that_reach_it` in `testing/sim/tests/sim/jams.rs`.
