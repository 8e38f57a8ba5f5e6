# A filtered feed skipped every write to a table that was replaced

**Found by** an independent test, run by a model.

**How it showed.** `meshrow changes --table routes` ran while a migration dropped `routes` and renamed a copy to that name. The feed sent no later write, and no `gap`. After a reconnection it went on as if nothing were missing.

**Cause.** A feed turned its names into table ids once for each connection. A consumer that resumed from before the change lost the old table's rows in the same way, and so did a token that may read only some tables.

**Fix.** A row is judged by the name that its table had at the consumer's place in the feed, and by today's. Those names come from walking back through the schema changes that the file already keeps. A change to a followed table that is gone, or that the token may no longer read, is counted as dropped. A rename into the consumer's view or out of it ends the feed with a `gap`, whose cursor skips nothing.

**Not chosen.** Ids in the cursor would not help a cursor of 0.4.0, or one from a feed with another filter. Following a replaced table without a gap would hide the rows that were copied under its earlier name.

**Cost.** A limited feed that resumes from before a schema change reads the log twice up to that change. One that is over 256 schema changes behind gets a gap. A feed no longer follows a renamed table until its connection ends.

**Tests.** `a_limited_feed_skips_nothing_when_a_name_passes_to_another_table` and `every_earlier_name_is_found_from_any_part_of_the_history`.
