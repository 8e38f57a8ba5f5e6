# An upgraded voter waited beside one of 0.4.0 that had moved

**Found by** an independent test, run by a model.

**How it showed.** Three voters lost power during an upgrade. One of 0.4.0 returned at a new address, and an upgraded one at its old address. The upgraded one answered nothing.

**Cause.** It [asked about the power cut](power_cut_in_upgrade_strands_voters.md) at the voter's recorded address.

**Fix.** It asks at the address from which that voter, or the member that stands in for it, has answered.

**Since then,** such a voter counts only once it is started with `--trust-disk`, whichever release it runs. It [may be a clone](booted_voter_counts_a_stale_clone.md).

**Test.** `booting::mixed::a_booted_voter_serves_beside_a_moved_one_that_is_not_upgraded_once_that_is_trusted`.
