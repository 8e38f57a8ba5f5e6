# Seven cut-off nodes exited with 0 if their write came before they noticed the cut

**Found by** an independent test of membership, run by a model. [The earlier fix](cut_off_three_stop_with_0.md) had named it as a limit.

**How it showed.** Seven of sixteen nodes were cut off, took a write at once, and were stopped 15 s later. All exited with 0, though no other node had the write.

**Cause.** Six stopping peers are enough for a node that took its rows in touch with most voters. Voters seem to be in reach for some seconds after a cut.

**Fix.** Rows count as taken in touch only once most voters have stayed in reach for 10 s more. That matters only if they are out of reach when the stop begins.

**Still open** if the stop, too, begins before the cut is noticed. Each node then sees what it would in a large fleet that stops at once. Asking the voters would tell the two apart,
but would fail every node of a large fleet that is stopped a second after its voters. The write is on all seven directories.

**Cost.** If a large fleet is stopped one node at a time within 20 s of its last write, the last node needs copies on most members, and not just on six.

**Tests.** `stops::a_write_from_before_a_cut_was_noticed_does_not_count_as_made_in_touch`, in the simulator's suite, fails without the fix.
`known_issue_seven_nodes_that_stop_before_they_notice_a_cut_vouch_for_each_other` is expected to fail, and shows what is open.
