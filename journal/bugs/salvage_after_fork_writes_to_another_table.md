# A fork's salvaged writes went to another table

**Found by** an independent test, run by a model. 0.4.0 has it too.

**How it showed.** A fork's losing node had a damaged file. Its writes were listed for the fleet's table of the same id, and a forced replay overwrote that.

**Cause.** The salvage read the old log by the fleet's schema.

**Fix.** If the log has a schema change that the fleet never made, the salvage goes by the old file's catalog, and matches by names. If that catalog is lost, no write fits.

**Later fixes.** This one missed [a change that has left the log](fork_salvage_by_short_log_writes_to_another_table.md), and [refused writes to shared tables](fork_without_catalog_loses_writes_to_shared_table.md).

**Test.** `a_forks_salvaged_writes_do_not_go_to_the_table_that_has_their_id`.
