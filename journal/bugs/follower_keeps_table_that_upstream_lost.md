# A follower kept a table that its upstream had lost

**Found by** an independent test, run by a model.

**How it showed.** The middle follower of a chain lost a grant. The next went on serving that table, and went stale.

**Cause.** It refused any upstream that lacked one of its tables, so that a narrow upstream in its list could not take tables from it.

**Fix.** Once every upstream has failed, it accepts the narrower one if its rows came from there, or if all are narrower. The file `sources` tells it that after a restart.

**Test.** `it_drops_a_table_that_its_only_upstream_has_lost` and `it_remembers_through_a_restart_which_upstream_a_lost_table_came_from`.
