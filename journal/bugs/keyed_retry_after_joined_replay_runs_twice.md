# After a replay, a keyed retry was told to use a new key

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Stranded writes that the log had lost were replayed as one. The retry of any but the first got 409 and the advice to send it anew,
which added its row twice.

**Cause.** The joined replay was recorded under the first write's stamp alone. A write that later ones had overwritten was never listed, so it had the same fate.

**Fix.** A replay that leaves nothing stranded is recorded under a key that names a span of time, from the last discarded write to the last stranded
one. A retry of a write in that span is a repeat.

**Test.** `after_a_replay_each_retry_is_a_repeat_though_the_log_had_lost_its_write`.
