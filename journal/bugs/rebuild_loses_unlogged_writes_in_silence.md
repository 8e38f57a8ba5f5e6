# A rebuild said nothing of unsent writes that had left the log

**Found by** an independent test, run by a model.

**How it showed.** A cut-off node wrote until its log had let go of the first writes, and its `data.db` was then deleted. After the rebuild only the later writes were listed, and nothing told of the others. After a replay, the keyed retry of a lost write got 200.

**Cause.** A salvage that found no tables took a readable log for all that the directory had held.

**Fix.** It checks that the log goes on from where the fleet ends. If not, the folder stays in `set-aside/`, status warns of it, and such retries are refused. The writes themselves are on no disk any more.

**Test.** `a_rebuild_tells_of_unsent_writes_that_neither_the_tables_nor_the_log_still_have`.
