# Leaving was slow when the last node ran 0.4.0

**Found by** an independent test, run by a model.

**How it showed.** Four upgraded nodes took 9 to 18 s to leave one of 0.4.0, and answered nothing meanwhile.

**Cause.** [Only the voter that stays](sole_voter_after_leavers_never_decides.md) may unseat the others. One of 0.4.0 first waits 3 s for each voter that is ahead of it.

**Fix.** The leavers put such a voter first. A pair keeps its order, which says who may decide alone, so there the wait can still be 3 s.

**Cost.** One more decree in that case.

**Test.** `six_upgraded_voters_leave_one_of_the_previous_release` in `crates/meshrow/tests/upgrade/`.
