# A leave that could not pass stopped reads while one voter was down

**Found by** an independent test, run by a model.

**How it showed.** One voter of three hung just before another was asked to leave. The leaver answered no read for 7 s. If it restarted meanwhile, it answered none until that voter was back.

**Cause.** Reads [end with the notice](leaver_answers_old_rows_after_wait.md), and only a decree withdraws that. The node gave notice on the word of failure detection, which lags. After a restart it could not recover its vote, so no decree passed.

**Fix.** A voter gives notice only once it has heard, since the request, from most of the voters that would remain.

**Cost.** A leave may take another round trip, and needs a direct link to most of those voters.

**Still open.** If the voter fails just after it was heard, and the leaver restarts before it has withdrawn its notice, reads still wait for that voter. To let the leaver read on, `wait` would have to count a departed member until that says that its reads have ended. That change to the protocol has not been tried. Going back to reading on without it would bring back a wrong answer.

**Tests.** `a_node_goes_on_answering_if_a_voter_that_its_leave_needs_has_just_hung` in `crates/meshrow/tests/node/leaving.rs`. The open case is `known_issue_a_leaver_that_restarts_while_one_voter_of_three_is_down_cannot_stay` in `testing/sim/tests/sim/churn.rs`.
