# After a replay, the retry of a keyed write that a fork had pruned was told that it succeeded

**Found by** reading the code, and then staged on real processes.

**How it showed.** One side of a fork took a keyed write, pruned it, and wrote until it had left the log. It gave way, and its stranded writes were replayed. The retry got 200, and the row was in no table.

**Cause.** A whole replay vouches for every write since the last one that was discarded, since those that are not listed were overwritten by those that are. A pruned write is not listed either, and nothing overwrote it.

**Fix.** A node that [keeps its tables for that reason](mended_fork_drops_writes_unstranded.md) counts its pruned writes as discarded, up to the first keyed one that its log still has. The retry gets 409.

**Test.** `stranded::a_fork_that_has_pruned_its_own_writes_keeps_its_tables_and_tells_no_retry_that_they_count`.
