# Force fails on a node whose syncs take seconds

**Found by** a test of 0.4.0, run by a model. It is still open.

**How it showed.** With 1.6 s to a sync, `member retire --force` timed out. With 3.5 s, it also named its own node as silent.

**Cause.** A forced attempt gives each phase 3 s, and a voter answers only once its vote is saved. If that takes longer, force begins again with a new ballot, which needs another save.

**Fix.** None has been tried.

**Test.** `known_issue_that_force_fails_on_a_node_whose_votes_take_seconds_to_save`. Force passes if a save takes 2 s, and times out at 3.2 s and at 7 s. The test does not show the node naming itself as silent.
