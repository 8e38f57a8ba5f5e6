# A fork's salvaged writes went to another table if its log was short

**Found by** an independent test, run by a model. 0.4.0 has it too.

**How it showed.** A fork's losing node created a table, wrote 110 MB, and then had a damaged file. A forced replay overwrote and deleted rows of the fleet's table with the same id.

**Cause.** The salvage asked the file's catalog only if the log still had the fork's schema change.

**Fix.** It goes by the file's catalog unless the schema history or the log proves that to be one of the fleet's. It also does so if the log has a foreign change that the file lacks, as after a power cut. That last case has no test.

**Cost.** Without such proof, writes whose past has left the log are matched by names even if there was no fork. They then stay listed if the fleet has renamed their table.

**A later fix** covers [a fork that neither the file nor the log shows](salvage_after_fork_writes_to_another_table.md).

**Test.** `a_forks_salvaged_write_keeps_its_table_though_the_log_lacks_its_schema_change`.
