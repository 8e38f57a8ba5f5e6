# A new fleet left out the log's writes after a snapshot

**Found by** an independent test of the operator's tools, run by a model, which saw it once.

**How it showed.** A node took a snapshot after its backup. `restore --new-fleet` said that the log had the later writes, and then moved it to `unused-log-*`. They were neither applied nor stranded.

**Cause.** The log lacks what the snapshot brought, so its replay stopped there. Founding then gave the whole log up.

**Fix.** If the tables can say what they hold, the log is set aside as in any repair. What can be applied is applied, and the rest is stranded.
Otherwise the log is still kept as `unused-log-*`, with a warning.

**Test.** `a_new_fleet_strands_the_logged_writes_that_a_snapshot_parts_from_its_backup`.
