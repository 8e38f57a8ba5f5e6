# A fleet that was founded from a backup served its dead services

**Found by** an independent test, run by a model.

**How it showed.** For some seconds after it passed health, the node listed the backup's leased rows as live.

**Cause.** They were left to the janitor, which starts once the node is ready.

**Fix.** Founding empties the leased tables and the two lease tables.

**Test.** `leases::beside::dumps_and_backups_keep_the_options_and_give_another_fleet_no_lease`.
