# A fork's salvaged writes went to another table

**Found by** an independent test, run by a model. 0.4.0 has it too.

**How it showed.** A fork's losing node had a damaged file. Its writes were listed for the fleet's table of the same id, and a forced replay overwrote that.

**Cause.** The salvage read the old log by the fleet's schema.

**Fix.** If the log has a schema change that the fleet never made, the salvage goes by the old file's catalog, and matches by names. If that catalog is lost, no write fits.

**What remains.** The fleet's schema is still used if that change has left the log, or if a power cut took it from the file.

**Test.** `a_forks_salvaged_writes_do_not_go_to_the_table_that_has_their_id`. `known_issue_that_a_forks_salvaged_write_goes_astray_if_the_log_lacks_its_schema_change` shows the first remaining case, by damaging that change's record. We know the second only by reading.
