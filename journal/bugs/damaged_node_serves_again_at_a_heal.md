# A damaged node served its table again when a cut healed

**Found by** an independent test, run by a model, of [the fix that ends a tie](tie_outlasts_the_damaged_node.md).

**How it showed.** A node with two wrong rows refused its table in a tie. The other side of the cut rewrote the one row that it counted. At the heal it passed health, and gave its other wrong row for up to 10 s.

**Cause.** A refusal had two ways to end. One needed no look at the other rows, if a majority had the counted row and some member still differed. A census keeps its answers while the row changes, so an old "differs" and the new "agrees" met that rule. A node that really won on one row could also be wrong in another.

**Fix.** Every refusal that ends by itself first compares the whole table with a member on the majority's side. That is one which serves the table, if there is any.

**An option that lost.** The census could forget its answers when the row changes. But then a busy row might never be counted in a large fleet, and damage would be served.

**Cost.** After a tie, a sound node refuses its table until it has compared all of it.

**Test.** `a_node_that_wins_on_the_counted_row_never_serves_its_other_wrong_one`.
