# A start that waited for room had dropped the log's second names

**Found by** an independent test, run by a model.

**How it showed.** After a power cut, a node waited on a full disk. An operator deleted its log's files to make room, and its unsent writes were lost.

**Cause.** Locking the directory removed `log.spare/`, and only a node that served made it again.

**Fix.** The links stay until a clean stop, or until the log is moved or replaced. Cutting the log for room removes both names of a segment.

**Test.** `a_log_that_is_removed_while_a_start_waits_for_room_is_put_back`.
