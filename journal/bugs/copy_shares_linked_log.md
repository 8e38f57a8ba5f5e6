# A copied directory shared its log with the original

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** `log/` was a link, and `cp -a` copied the link. Both nodes started and acknowledged writes. After a kill, half of those never reached the fleet. `init --from-existing` on such a copy replaced the log of the running original.

**Cause.** Only the directory was locked. Nothing tied the log's folder to it.

**Fix.** Every command that opens a directory also locks its log's folder. A lock does not stop a copy that runs while the original is stopped, so a log that lies elsewhere also names its directory in `log/owner`. Another directory is refused for as long as that one still leads to the same log. A directory that was moved keeps its log.

**Cost.** One small file. A directory that has not been opened since the upgrade has none, so the first of it and its copy to be opened gets the log.

**Test.** `restores::a_copy_that_leads_to_the_same_log_is_refused_but_a_moved_directory_is_not`, which fails on 0.4.0.
