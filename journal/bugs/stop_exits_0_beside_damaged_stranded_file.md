# A stop exited with 0 beside a damaged file of stranded writes

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** `stranded.db` was damaged, and the node stranded one more write. After a replay of that one, nothing warned and a stop exited with 0. The earlier writes were only in `stranded-damaged-*.db`.

**Cause.** The file is renamed so that it cannot keep a node from starting. Nothing looked for it afterwards.

**Fix.** It gives a warning in `status`, and a stop exits with 1. Its writes also count as given up, since the same replay [told their retries that they had succeeded](retry_of_lost_write_succeeds_after_replay.md).

**Test.** `a_damaged_file_of_stranded_writes_that_was_moved_aside_is_not_forgotten` fails without the fix.
