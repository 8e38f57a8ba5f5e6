# A template stuck to a frozen node

**Found by** an independent test, run by a model, on real processes.

**How it showed.** Behind a balancer it stood still for 15 minutes, in silence.

**Cause.** A new subscription waited that long for its first result.

**Fix.** It waits 15 s, says so, and connects again. The next try waits five times as long, since a slow query is just as silent.

**Test.** `commands::renderings::a_node_that_is_frozen_before_a_rendering_is_reported_and_a_slow_answer_is_still_taken`.
