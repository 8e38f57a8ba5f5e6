# A feed that began on 0.4.0 was held for a schema change that was lost

**Found by** an independent test of upgrades, run by a model.

**How it showed.** The consumer had passed a schema change on the losing side of a fork. On the kept side it got only `resume` lines, with no transaction and no `gap`.

**Cause.** Our own fix that holds a feed while its cursor's schema is ahead of the node's. The gap that ends such a hold needs the time by which the cursor's origins had begun. A cursor of 0.4.0 has none, and never gained one.

**Fix.** The first upgraded node that reads such a cursor gives it the present time, since its origins began before it was issued. The `gap` comes with the first seal after that.

**Wrong guess.** At first only a node that knew all of the cursor's origins completed it, which left out a cursor that already covered a lost run. We thought that nothing could tell that run from one that has yet to arrive. A later seal does.

**Cost.** Until that seal the feed goes on, or is held, and [an absent member delays it](old_cursor_meets_no_gap_while_a_member_is_down.md). A run whose clock was ahead may cause a needless `gap` on a node that has yet to hear of it.

**Tests.** `a_cursor_that_began_on_0_4_0_meets_that_gap_too`, and those of [the later fix](old_cursor_meets_no_gap_while_a_member_is_down.md).
