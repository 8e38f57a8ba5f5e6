# A key runs twice once the last linearizable table has been dropped

**Found by** an independent test, run by a model.

**How it shows.** A keyed transaction wrote a linearizable table and a plain one. The first was dropped and created again, and the retry added a second plain row.

**Cause.** `meshrow_outcomes` went with the last such table, and a new, empty one passed for a complete memory.

**Fix.** That table stays, and cannot be dropped. It does not keep a leader running.

**During the upgrade,** a schema change on a node of 0.6.0 still drops that table. An upgraded node sees that in the schema's history, and refuses every older UUIDv7 that it does not know. The history has no times, so until format 7 the node does that again at each start and each schema change.

**Still open.** A bare key can run again in that case. Its outcome is gone before an upgraded node can look at it, so the node could only refuse every bare key for a day, on plain tables too, after each such start or change. `known_issue_that_a_bare_key_runs_again_once_an_old_node_has_dropped_the_outcomes` shows it.

**Tests.** `retries::ways::no_key_runs_again_whichever_kinds_its_table_has_had_since` and `no_uuid_runs_again_once_an_old_node_has_dropped_the_outcomes`.
