# A fork that lost its catalog could replay no write

**Found by** an independent test, run by a model. No release has it.

**How it showed.** A fork's losing node wrote to a table of both sides, created another, and lost `data.db`. Not even force replayed the write.

**Cause.** One foreign schema change put the whole log under the lost catalog.

**Fix.** A transaction goes by the fleet's schema if all that it depends on is in the fleet or the log, and none of that is a foreign schema change.

**Cost.** If the log shows a fork and the catalog is lost, writes after a gap in the log fit no table, since the gap may hide a schema change.

**Test.** `a_fork_that_lost_its_catalog_replays_only_what_it_wrote_under_the_shared_schema`.
