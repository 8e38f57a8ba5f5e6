# A side that had forked over 16,384 runs ago kept no copy of the writes that it had pruned

**Found by** reading the code of [an earlier fix](mended_fork_drops_writes_unstranded.md). It is staged on ledgers only, since real processes would take hours of restarts.

**How it showed.** The fleet's ledger claimed to hold the forked side's writes, so that side would have replaced its tables with no copy in `set-aside/`.

**Cause.** A ledger takes any stamp that is older than the runs that it remembers to be held. That is true only of its own line of decrees.

**Fix.** That counts only if one ledger is known to continue the other, by its digests or [landmarks](fork_unnoticed_far_ahead.md). Otherwise each write must be on record.
A very old disk that cannot show its line now keeps a copy that it may not need.

**Test.** `a_fleet_that_has_forgotten_its_old_runs_does_not_take_a_forks_pruned_writes_for_those`, among the ledger's.
