# One replaced disk and one reboot deadlocked a fleet that waits for the voters

**Found by** an independent test of membership and an independent check of recorded histories, each run by a model.

**How it showed.** With `--wait-for-voters`, three nodes lost power and one lost its disk. Two waited for the lost voter, and the empty node waited for them to admit it.

**Cause.** The gate waited for a voter even when another directory answered at its address. A node behind the gate does not vote.

**Fix.** The gate writes such a seat off, as the recovery of votes does. It does not if the directory there holds later decrees, or writes of this member that the disk lacks.
The special case for a sole voter whose other members had never started became part of that rule.

**Tests.** `images::a_fleet_returns_from_a_power_cut_that_costs_one_disk_of_three` on real processes, and
`doubles::images::a_fleet_returns_from_a_power_cut_even_if_that_costs_a_minority_of_its_disks` in the simulator.
