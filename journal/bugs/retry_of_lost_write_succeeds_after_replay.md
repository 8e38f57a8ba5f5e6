# After a replay, the retry of a destroyed write succeeded

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Unsent writes had left a small disk's log, and a page of `data.db` was zeroed. The node stranded the 53 of 60 that it could read. After `stranded replay --force`, the keyed retries of the other seven got 200.

**Cause.** A replay saves one key for all stranded writes up to a time, so that it also covers those which later ones overwrote. Only a fork excepted what it could not list.

**Fix.** Whenever files that were set aside may hold more than was listed, that key leaves out everything up to then. Each write that is listed, and was not read from a damaged file, gets a key of its own.

**Cost.** The retry of a write that was read from a damaged file gets 409 even after its replay, since a part of it may be missing. The error says so.

**A second fix.** The same key also covered the writes of a `stranded.db` that an operator had deleted, once the node stranded and replayed others. A replay now first looks through the node's keys
for writes that the fleet lacks, of runs that its file knows nothing of, and leaves out all up to the last of those. The file notes each run that it has kept writes of, since later ones may have overwritten them all.
That look holds up the writer for one pass over at most 200,000 keys. A file of an earlier release has no such notes, so the retries of a run that was wholly overwritten get 409 there.

**Tests.** `after_a_forced_replay_no_retry_is_told_that_a_write_counts_which_damage_destroyed` and `a_replay_tells_no_retry_that_a_write_counts_whose_file_was_deleted` each fail without their fix.
