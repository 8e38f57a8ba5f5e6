# Three cut-off nodes each exited with 0, though only they held their write

**Found by** reading the code, and then staged on real processes.

**How it showed.** Three of seven nodes were cut off, took a write, and were stopped in turn. All exited with 0, which tells an operator that the directory can go.

**Cause.** The last node counted [two stopped peers' copies](stop_exits_0_with_last_copy.md) as enough. Those peers had left on its word.

**Fix.** Without a running peer, most of the members must have shown that they hold each write. A large fleet that stops at once cannot hear from so many, so
six peers are enough, unless the node took rows while most voters were out of its reach. Each origin's copies are now counted apart, since a peer that leaves
under load seldom has everyone's last write.

Demanding all members would fail every node of a fleet that is stopped while one member is down, or under load over more than a moment.

**Cost.** If a fleet is stopped one node at a time, the last exits with 1 when a write came after half of the members had gone.
A cut-off majority still exits with 0, unless its [directories are seen to be emptied](five_of_nine_wiped_in_turn.md). So did [seven nodes that had yet to notice the cut](seven_just_cut_off_stop_with_0.md).

**Test.** `stops::a_minority_that_is_cut_off_does_not_vouch_for_itself`, in the simulator's suite. It fails without the fix.
