# A retry was told that the fleet lacked a write whose replay had been replayed

**Found by** an independent test, run by a model.

**How it showed.** Another node's replay of a keyed write was stranded too, and then replayed. The author told the retry to use a new key.

**Cause.** The author notes a replay in an empty transaction. That was stranded with the replay, and no list has an empty transaction.

**Fix.** `stranded.db` keeps the stamp of each such note under its replay. When that is replayed, the note is made again.

**Test.** `a_retry_succeeds_once_a_stranded_replay_of_its_write_is_replayed`.
