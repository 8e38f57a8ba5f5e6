# A schema change overtook its node's claims

**Found by** an independent test of 0.6.0, run by a model.

**How it showed.** A client copied rows in a linearizable write, and then swapped the tables. A node behind a thin link showed the swapped table empty for many seconds.

**Cause.** A schema change depended on its member's writes. Claims are transactions of the term, so they were left out.

**Fix.** Every schema change now depends on the claims that its node holds. [The journal](../terms-and-decrees.md) has the choices.

**Tests.** `a_schema_change_shows_after_its_nodes_claims`, on real processes. Its first form, in three regions, did not fail without the fix.
