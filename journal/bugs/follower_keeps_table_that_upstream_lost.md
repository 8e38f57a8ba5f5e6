# A follower kept a table that its upstream had lost

**Found by** an independent test, run by a model.

**How it showed.** The middle follower of a chain lost a grant. The next went on serving that table, and went stale.

**Cause.** It refused any upstream that lacked one of its tables, so that a narrow upstream in its list could not take tables from it.

**Fix.** Once every upstream has failed, it accepts the narrower one if its rows came from there, or if all are narrower. A process that has just started does not know where its rows came from, so it waits for the second.

**Test.** `it_drops_a_table_that_its_only_upstream_has_lost`.
