# A start on a full disk ended if `log/` was removed

**Found by** an independent test, run by a model.

**How it showed.** A killed node exited with "No space left on device", where it should wait for room.

**Cause.** Putting the log back made a new folder, which takes a block.

**Fix.** If there is no room for that, `log.spare/` is renamed to `log/`.

**Cost.** Such a log has no second names until the node serves again.

**Test.** `a_start_waits_for_room_though_the_logs_folder_is_removed`.
