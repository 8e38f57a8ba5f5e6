# A cursor of 0.4.0 meets no gap while a member is down

**Found by** an independent test, run by a model.

**How it showed.** A cursor of 0.4.0 covered a run that was lost, retired and sealed. After the upgrade, with one member down, the feed went on for 35 s and about 30,000 transactions with no `gap`. So the consumer kept a row that the fleet lacked. With all members up, the `gap` came after 8 s.

**Cause.** [An earlier fix](old_cursor_is_held_for_a_lost_schema.md) dates such a cursor when an upgraded node first reads it. The `gap` needs a later seal, and an absent member stops seals.

**Fix.** Until a later seal, a run that the node does not know may be lost or may be on its way. The feed went on as if it were on its way. Now a cursor of any release that names such a run gets `not_ready`, and a `gap` once that time is sealed. A `gap` at once would make consumers start over whenever their node lags.

A refused consumer never gets its cursor back with a date. So a cursor of 0.4.0 is now dated by the start of the node that reads it, since no node of that release runs beside this one.

**Cost.** A consumer that moves to a lagging node retries. On a node that is cut off it gets nothing, not even that node's own writes, if its cursor is that far ahead. `meshrow changes` gave up if its first answer was `not_ready`, and now retries.

**Tests.** `a_cursor_of_0_4_0_that_already_covers_that_run_is_refused_while_a_member_is_down_then_meets_a_gap` and `the_command_waits_on_a_node_that_has_yet_to_hear_of_a_run_in_its_cursor`.
