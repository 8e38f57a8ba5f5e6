# After a power cut, a voter at a new address could only return by force

**Found by** an independent attempt to break the fix, run by a model. The fix was [that for clones](clone_evicts_original.md).

**How it showed.** Three nodes lost power, and one booted at a new address. It waited to be admitted for good, no decree passed, and starting it with `--trust-disk` changed nothing.

**Cause.** A disk that has moved gave up its member id as soon as a majority of the voters was running. But those had all restarted, and [were waiting for that very member](power_cut_stops_decrees.md) before they would vote.

**A first fix** kept the disk's id until the voters could admit it, so that `--trust-disk` helped. The operator still had to give that word.

**Fix.** The moved disk votes on its own move, in [a round that every voter joins](../starting.md). That can fork a fleet only if the disk is a clone and another voter is an image, which is beyond the fault model.

**Tests.** `moves::half_of_the_voters_may_return_from_a_power_cut_at_new_addresses` in the simulator, and
`moves::a_voter_that_returns_from_a_power_cut_at_a_new_address_needs_no_operator` on real processes.
