# A feed that began on 0.4.0 was held for a schema change that was lost

**Found by** an independent test of upgrades, run by a model.

**How it showed.** The consumer had passed a schema change on the losing side of a fork. On the kept side it got only `resume` lines, with no transaction and no `gap`.

**Cause.** Our own fix that holds a feed while its cursor's schema is ahead of the node's. The gap that ends such a hold needs the time by which the cursor's origins had begun. A cursor of 0.4.0 has none, and never gained one.

**Fix.** A node that knows all of a cursor's origins gives it that time.

**What remains.** A cursor that covered the lost run before any upgraded node could complete it is still held. If that run changed no schema, the feed goes on with no `gap`. Nothing in the cursor tells a lost run from one that has yet to arrive.

**Test.** `a_cursor_that_began_on_0_4_0_meets_that_gap_too`. It fails without the fix. `known_issue_that_a_cursor_of_0_4_0_which_already_covers_a_lost_run_meets_no_gap` shows what remains.
