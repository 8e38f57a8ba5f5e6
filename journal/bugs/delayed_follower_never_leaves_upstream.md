# A delayed follower never left a cut-off upstream

**Found by** an independent test, run by a model.

**How it showed.** Two minutes after its upstream was cut off, a follower with a delay of 12 s had never asked its fresh second one.

**Cause.** With a delay it looked elsewhere only once its queue was empty. A cut-off member keeps writing reports, so that never came.

**Fix.** While what it receives is stale, it probes its other upstreams. If one is fresh it drops the stream, shows what waits, and compares there. Dropping the stream with no probe would cost a whole delay whenever all upstreams are stale for 10 s.

**Test.** `with_a_delay_it_leaves_a_stale_upstream_that_sends_batches_once_another_is_fresh`.
