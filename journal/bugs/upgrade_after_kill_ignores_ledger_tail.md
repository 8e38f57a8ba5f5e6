# An upgrade after a kill stranded writes whose log record was damaged

**Found by** an independent test of the latest fixes, run by a model. The bug was never in a release.

**How it showed.** A cut-off node of f7a35ee took three writes and was killed, and a bit was flipped in the first write's log record. The new program set the sound tables aside and stranded all three writes. From the same files, f7a35ee kept them.

**Cause.** The [fix for power cuts](power_cut_and_damage_strand_unsent_writes.md) moved the ledger's tail from the file `ledger-tail` into `data.db`, and removed the file's reader. Nothing then said which transactions the previous release's last commits held.

**Fix.** A repair reads the file if `data.db` has no entry at the saved ledger's position. Each frame's checksum covers the log's id and position, so a frame from elsewhere in the log is refused.

**Cost.** A small reader for the old format, which runs only in a repair.

**Test.** `a_killed_node_of_the_previous_release_keeps_unsent_writes_whose_log_record_is_damaged`.
