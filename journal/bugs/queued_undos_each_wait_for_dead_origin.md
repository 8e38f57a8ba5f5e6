# Queued undos each waited for a dead origin

**Found by** an independent test, run by a model.

**How it showed.** The undos that were queued on another node failed one by one, 5 seconds apart.

**Cause.** Each was sent in its turn, and waited out the full silence.

**Fix.** Those that were queued when one went unanswered are refused with `not_ready`, since they were never sent.

**Test.** `undos_that_wait_their_turn_are_refused_together_once_their_origin_is_silent`.
