# A cut between two regions made their members flap everywhere else

**Found by** an independent test of live queries, run by a model.

**How it showed.** While two regions could not reach each other, nodes elsewhere deleted and restored those regions' services again and again.

**Cause and fix.** Each failed probe across the cut became a rumour, which the table believed.
[The account of a region's return](healed_region_gets_healthy_nodes_called_dead.md) has the fix and its cost.

**Test.** `liveness::a_cut_between_two_regions_kills_nobody_and_hides_no_death_or_return`, in the simulator's suite.
