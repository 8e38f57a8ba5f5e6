# The last member exited as if it had left

**Found by** an independent check of leaving under load, run by a model.

**How it showed.** Five nodes with `leave_on_stop` got SIGTERM together, one of them 120 ms after its restart. All five exited with 0, their directories were deleted on that word, and the database was gone.

**Cause.** A node that was still opening its directory took itself for no member, and did not ask to leave. The others left to it. It was then a fleet of one, and such a fleet exits with 0.

**Fix.** A node that is to leave goes on starting first. Any node whose peers leave during its stop exits with 3, and owes their writes as well as its own.

**Tests.** `leaving::the_last_member_does_not_pass_for_one_that_has_left_however_early_it_is_stopped`, and `churn::a_node_whose_peers_leave_while_it_stops_…` in the simulator's suite.
