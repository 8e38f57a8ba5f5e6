# A node that goes by its peers' time refuses fresh keys

**Found by** an independent test, run by a model.

**How it shows.** A node whose clock was 30 s slow now and then gave 409 for a key that was "0.003 s ahead".

**Cause.** A key from a slightly fast client waited once for its time. A new median of the peers' clocks then set the node's time back, and the writer found the key early again.

**Fix.** The key waits until its time has come, and the node then judges keys by no earlier time than that.

**Tests.** `a_key_whose_time_has_come_is_not_early_again_when_the_time_steps_back`.
