# A neighbour with a thin link holds back a sound node's snapshot

**Found by** an independent test, run by a model.

**How it shows.** Two nodes of a region returned from a cut, and formed a chain. The link into the first fell to 2 Mbit/s. After 75 s the second had a fifth of the snapshot, beside three idle donors.

**Cause.** `Fetch::choose` puts a neighbour that is fetching ahead of every donor, and [nothing measured a source's rate](node_stays_with_a_slow_donor.md).

**Fix.** [The same comparison](../slow-sources.md). The first node finds nothing better, and gives the second its turn, which resumes the same image at the donor. It matches in 12 s.

**Test.** `a_neighbour_with_a_thin_link_holds_back_no_other`.
