# An upgraded voter waited beside one of 0.4.0 that had moved

**Found by** an independent test, run by a model.

**How it showed.** Three voters lost power during an upgrade. One of 0.4.0 returned at a new address, and an upgraded one at its old address. The upgraded one answered nothing.

**Cause.** It [asked about the power cut](power_cut_in_upgrade_strands_voters.md) at the voter's recorded address.

**Fix.** It asks at the address from which that voter, or the member that stands in for it, has answered.

**Test.** `booting::mixed::a_booted_voter_serves_beside_one_that_has_moved_and_is_not_upgraded`.
