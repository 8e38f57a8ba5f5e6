# A stopping node acknowledged a write after its hand-over

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A bulk insert outlasted the 5 s that a stop gives its clients. It was acknowledged after the hand-over had passed, and no peer ever got it.

**Cause.** The ports only stopped waiting for their clients. The writer finished its batch after the hand-over.

**Fix.** Before the hand-over, the node lets a schema change that has begun end, closes the writer to clients, and waits for the open batch. That covers both ports and replays.

**Test.** `stopping::a_write_that_outlasts_the_clients_time_is_handed_over_before_it_counts`. It fails on the release before.
