# A dead member stayed alive in a whole region's view

**Found by** an independent test of live queries, run by a model.

**How it showed.** While a region's first node had lost its far links, the region's other nodes went on routing to a killed member.

**Cause.** Those nodes asked the voters for themselves every 3 s. The table took any step over 2.9 s between fresh moments for a cut, and began its wait again.

**Fix.** The table no longer guesses at cuts from such steps. [The voters' answers to the question about the member](healed_region_gets_healthy_nodes_called_dead.md) show that there is none.

**Test.** `liveness::a_region_whose_first_node_has_lost_its_far_links_still_sees_a_death`, on real processes. It fails with the release before.
