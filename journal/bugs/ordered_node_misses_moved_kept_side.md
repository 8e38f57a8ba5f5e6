# An ordered node waits if the whole kept side moves

**Found by** an independent test, run by a model.

**How it shows.** The kept side of a fork restarts at new addresses during the snapshot. The nodes that were ordered over then answer nothing, for 60 s to over 200 s.

**Cause.** They look for that side at its old addresses, and at their seeds. The kept side has retired them, and its restart has ended the order, so it does not call them.

**This is open.** No fix has been tried. The kept side would have to store whom it has ordered over, and go on calling them.

**Test.** The simulator's `orders::known_issue_an_ordered_member_does_not_find_a_kept_side_that_has_moved` is expected to fail.
