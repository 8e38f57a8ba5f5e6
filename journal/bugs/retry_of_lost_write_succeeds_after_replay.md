# After a replay, the retry of a destroyed write succeeded

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Unsent writes had left a small disk's log, and a page of `data.db` was zeroed. The node stranded the 53 of 60 that it could read. After `stranded replay --force`, the keyed retries of the other seven got 200.

**Cause.** A replay saves one key for all stranded writes up to a time, so that it also covers those which later ones overwrote. Only a fork excepted what it could not list.

**Fix.** Whenever files that were set aside may hold more than was listed, that key leaves out everything up to then. Each write that is listed, and was not read from a damaged file, gets a key of its own.

**Cost.** The retry of a write that was read from a damaged file gets 409 even after its replay, since a part of it may be missing. The error says so.

**Limits.** A `stranded.db` that an operator has deleted leaves no trace. If the node strands writes again and replays those, the retries of the deleted ones get 200.

**Test.** `after_a_forced_replay_no_retry_is_told_that_a_write_counts_which_damage_destroyed` fails without the fix.
