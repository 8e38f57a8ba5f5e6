# A repair filled the data disk with a copy of the log

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** With `log/` on a larger disk, a damaged `data.db` left part of the log in `set-aside/`, no room, and a node that never started.

**Cause.** Setting the log aside copied it across file systems. So did discarding it.

**Fix.** The files are renamed into a folder inside `log/`, and `set-aside/` gets a link to that. A log that is discarded is removed in place.

**A first version** made hard links and then removed the old names. A crash in between could have left the live log and the old one sharing a file.

**Cost.** An operator who deletes a folder in `set-aside/` must delete the old log too.

**Test.** `a_log_on_its_own_disk_is_set_aside_there_and_removed_after_the_rebuild`.
