# After a power cut, a voter at a new address could only return by force

**Found by** an independent attempt to break the fix, run by a model. The fix was [that for clones](clone_evicts_original.md).

**How it showed.** Three nodes lost power, and one booted at a new address. It waited to be admitted for good, no decree passed, and starting it with `--trust-disk` changed nothing.

**Cause.** A disk that has moved gave up its member id as soon as a majority of the voters was running. But those had all restarted, and [were waiting for that very member](power_cut_stops_decrees.md) before they would vote.

**Fix.** A voter that has yet to recover its votes tells a moved disk that it is still starting. So the disk keeps its id, its health names `--trust-disk`, and one start with that flag brings the whole fleet back.

**What is left.** The operator must still give that word, where the previous release needed none. The nodes cannot tell these histories apart:

1. A, B and C lose power, and C boots at a new address. Deciding is safe.
2. A loses power. B and C agree on a decree, and C is then cut off. B boots from an earlier image, and an earlier clone of C boots at a new address. Deciding forks the fleet.

The other voters could recover from the moved disk's answer if they saw no [sign of a rollback](rolled_back_sole_voter_forks.md). But that original would still be running with its decree, so a mistake would be a fork and not a lost change.
The voters that stayed cannot decide without it for the same reason as after [any power cut with one voter missing](power_cut_stops_decrees.md).

**Tests.** `doubles::images::a_voter_that_boots_at_a_new_address_after_a_power_cut_can_still_be_vouched_for`, in the simulator.
`known_issue_a_voter_that_boots_at_a_new_address_after_a_power_cut_stops_decrees` is expected to fail.
