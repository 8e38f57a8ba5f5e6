# A fork's salvaged writes went to another table

**Found by** an independent test, run by a model. 0.4.0 has it too.

**How it showed.** A fork's losing node had a damaged file. Its writes were listed for the fleet's table of the same id, and a forced replay overwrote that.

**Cause.** The salvage read the old log by the fleet's schema.

**Fix.** If the log has a schema change that the fleet never made, the salvage goes by the old file's catalog, and matches by names. If that catalog is lost, no write fits.

**Later fixes.** This one missed [a change that has left the log](fork_salvage_by_short_log_writes_to_another_table.md), and [refused writes to shared tables](fork_without_catalog_loses_writes_to_shared_table.md).

**If the catalog is lost and the log shows no fork,** the salvage still went by the fleet's schema. It now does so only for writes whose past is proven to be the fleet's. The `identity` file stands in for what has left the log: it now has digests of the node's latest decree and of the one that made its schema.

**Cost.** If the catalog is lost, writes after a gap in the log fit no table unless the identity vouches for them. [It cannot always do that](salvage_without_fork_fits_no_table.md), even with no fork. They stay listed.

**Tests.** `a_forks_salvaged_writes_do_not_go_to_the_table_that_has_their_id`, `a_fork_that_neither_file_nor_log_shows_writes_to_no_other_table` and `a_short_log_without_a_catalog_is_replayed_if_there_was_no_fork`.
