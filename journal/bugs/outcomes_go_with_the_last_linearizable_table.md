# A key runs twice once the last linearizable table has been dropped

**Found by** an independent test, run by a model.

**How it shows.** A keyed transaction wrote a linearizable table and a plain one. The first was dropped and created again, and the retry added a second plain row.

**Cause.** `meshrow_outcomes` went with the last such table, and a new, empty one passed for a complete memory.

**Fix.** That table stays, and cannot be dropped. It does not keep a leader running.

**Still open.** During the upgrade, a schema change on a node of 0.6.0 still drops that table. No floor is raised, so a key can run again. `known_issue_that_a_key_runs_again_once_an_old_node_has_dropped_the_outcomes` shows it.

**Tests.** `retries::ways::no_key_runs_again_whichever_kinds_its_table_has_had_since`.
