# Seven cut-off nodes exited with 0 if their write came before they noticed the cut

**Found by** an independent test of membership, run by a model. [The earlier fix](cut_off_three_stop_with_0.md) had named it as a limit.

**How it showed.** Seven of sixteen nodes were cut off, took a write at once, and were stopped 15 s later. All exited with 0, though no other node had the write.

**Cause.** Six stopping peers are enough for a node that took its rows in touch with most voters. Voters seem to be in reach for some seconds after a cut.

**First fix.** Rows count as taken in touch only once most voters have stayed in reach for 10 s more. That mattered only if they were out of reach when the stop began,
so seven nodes that stopped before they noticed the cut still exited with 0.

**Fix.** Six copies of newer rows are enough only if most voters have shown that they hold them too. A stopping node of a fleet of 14 or more asks the voters, and they stay for as long as it does.
A simulated fleet of 100 that was stopped within a second of its last writes took 1.5 s, and every node exited with 0.

**Cost.** If a large fleet is stopped within 20 s of its last write, a node that begins to stop after most voters have gone may exit with 1. It needs a running peer, the voters' parting summaries, or copies on most members.
Each voter answers every node that stops.

**Tests.** `stops::a_write_from_before_a_cut_was_noticed_does_not_count_as_made_in_touch` and `stops::seven_nodes_that_stop_before_they_notice_a_cut_do_not_vouch_for_each_other`,
in the simulator's suite, each fail without their fix. They once demanded that none of the seven be spared. But after 200 ms some may lack the write, and owe nothing of it, so they now judge its holders. From 1 s on, that must be all seven.
