# Going back to a backup replayed the log

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** An operator dropped a table by mistake, moved the directory away and restored a backup into a new one, whose `log/` led to the same disk. The restore succeeded, and dropped the table again.

**Cause.** A log with no `data.db` was taken for a node that had lost that file, whose log should bring back the writes since the backup.

**Fix.** A directory with a log, but with neither `data.db` nor `identity`, was never that node's. Only the operator knows whether the later writes are wanted, so the restore is refused and says how to get either outcome. The manual's steps now include the log's disk.

**Cost.** After the loss of a lone node's data disk, but not of its log's, the node must be started once before the restore.

**Test.** `restores::a_restore_into_a_new_directory_does_not_replay_the_log_that_the_old_one_left`, which fails on 0.4.0.

**The first advice** led to another refusal if the log was whole, as an independent test showed. The message now names `init --from-existing` for that case.
