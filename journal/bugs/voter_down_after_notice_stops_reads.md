# A leave that could not pass stopped reads while one voter was down

**Found by** an independent test, run by a model.

**How it showed.** One voter of three hung just before another was asked to leave. The leaver answered no read for 7 s. If it restarted meanwhile, it answered none until that voter was back.

**Cause.** Reads [end with the notice](leaver_answers_old_rows_after_wait.md), and only a decree withdraws that. The node gave notice on the word of failure detection, which lags. After a restart it could not recover its vote, so no decree passed.

**First fix.** A voter gives notice only once it has heard, since the request, from most of the voters that would remain. That did not help if one of them failed just after it was heard.

**Fix.** From format 5 a voter first *resigns*. That asks only that it lose its seat, so it serves reads and writes meanwhile. It can withdraw that without a decree, and a restart does so too. Once it has no seat, the new voters must show that they can decide. Only then does it give notice. So no notice waits for its own node's vote.

**Cost.** A voter's leave takes one more transaction and two more round trips. The fleet state lists the runs that have resigned. A leave that is refused may have cost the node its seat, until the voters can seat it again.

**Still open.** If the remaining voters lose their majority between the notice and its decree, the leaver answers nothing until they have one again. Where two remain, one failure is enough. To let the leaver read on, `wait` would have to count a departed member until that says that its reads have ended. A leaver that died just then would hold up `wait` as a retired member, and after an eviction no peer would take its word. That has not been built. Reading on without it would bring back a wrong answer.

Nor can it take writes. To a leaver that hears from no majority, a fleet that is stuck looks the same as one that has retired it and moved on. In the second, its writes would be stranded and its reads old.

**Failed attempt.** To shorten that moment, voters acted on a notice at once. They then retired a node that had restarted to stay, before its start had reached them.

**Tests.** `a_node_goes_on_answering_if_a_voter_that_its_leave_needs_has_just_hung` in `crates/meshrow/tests/node/leaving.rs`, and `a_leaver_goes_on_serving_if_another_voter_fails_before_it_has_lost_its_seat` in `testing/sim/tests/sim/churn.rs`. The open case is `known_issue_a_leaver_that_restarts_while_one_voter_of_three_is_down_cannot_stay`, in the same file.
