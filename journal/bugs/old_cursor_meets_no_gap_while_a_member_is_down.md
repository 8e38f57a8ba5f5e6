# A cursor of 0.4.0 meets no gap while a member is down

**Found by** an independent test, run by a model.

**How it showed.** A cursor of 0.4.0 covered a run that was lost, retired and sealed. After the upgrade, with one member down, the feed went on for 35 s and about 30,000 transactions with no `gap`. So the consumer kept a row that the fleet lacked. With all members up, the `gap` came after 8 s.

**Cause.** [An earlier fix](old_cursor_is_held_for_a_lost_schema.md) dates such a cursor when an upgraded node first reads it. The `gap` needs a later seal, and an absent member stops seals.

**This is open.** The cursor does not say when its runs began. So until that seal, a run that the node does not know may be a new one that has yet to arrive. A `gap` for every unknown run would make consumers start over whenever their node lags.

**Test.** `known_issue_that_a_cursor_of_0_4_0_which_already_covers_a_lost_run_meets_no_gap`.
