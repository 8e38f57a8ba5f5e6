# A schema change runs again once 1,000 others have pushed its key out

**Found by** an independent test, run by a model, and by a review of the code by a model.

**How it shows.** A keyed change dropped and created a table. After 1,000 keyed changes that did nothing, its retry dropped the table again, with its rows.

**Cause.** The fleet state dropped its oldest key without a trace.

**Fix.** Each node moves that key to its own replies, as it applies the decree that pushes it out. A node that skips such decrees by a snapshot raises its floor. [One judge](../one-judge-of-keys.md) asks the replies before a change is planned.

**Tests.** `retries::ways::a_schema_change_does_not_run_again_once_the_fleet_state_has_dropped_its_key`.
