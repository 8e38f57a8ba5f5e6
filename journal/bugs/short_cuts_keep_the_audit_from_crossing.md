# A short cut kept the audit within each side for the rest of its pass

**Found by** an independent test, run by a model.

**How it showed.** Both nodes of a region had the same wrong row in the last of 40 tables. The region was cut off for 20 s in each minute, and served that row for good.

**Cause.** A peer that failed was passed over until the pass ended. So one cut closed the ring around each side, and only the tables before a pass's first cut were ever compared across it.

**Fix.** Every 5 s a node sends an empty question to the first few peers that it has passed over. It does not wait for them. One that answers takes its place again.

**An option that lost.** Trying the peer again after a fixed time costs 5 s of each such period for as long as it is down.

**Test.** `a_pass_crosses_between_the_sides_as_soon_as_a_cut_heals`.
