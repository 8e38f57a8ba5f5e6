# A janitor that waited for the voters stopped its region's sweeps

**Found by** an independent test, run by a model.

**How it showed.** After the first node of a cut-off region rebooted, no row expired there and no dead machine was hidden.

**Cause.** The region's one janitor was its first member that answered pings.

**Fix.** The first two members that [serve](../members-that-wait.md) take turns.

**Test.** `leases::a_machine_that_boots_in_a_cut_off_region_is_hidden_whatever_its_turn_as_janitor`, in the simulator.
