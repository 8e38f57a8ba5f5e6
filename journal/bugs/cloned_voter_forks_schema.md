# A voter's clone and its original each confirmed a schema change

**Found by** the simulator, in seed 2030000617, and shown on real processes by an independent test of membership, run by a model.

**How it showed.** In a fleet of two, the only voter was cut off and its image booted at another address. Both passed a decree under one number, and one table was lost after the heal.

**Cause.** The clone took itself for a disk that had moved, and each copy was a majority by itself. Clones of any majority did the same.

**Fix and cost.** A disk at another address [joins as a new member](clone_evicts_original.md). So it votes only after the voters at the old addresses have admitted it.

**Tests.** `images::the_first_voters_clone_passes_for_a_move_and_its_original_goes_on_deciding` on real processes. In the simulator,
`doubles::images::the_clones_of_a_majority_decide_nothing_beside_their_originals`.
