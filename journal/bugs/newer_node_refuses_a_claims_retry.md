# A newer node refused a claim that had never run

**Found by** an independent test of [the judge of keys](../one-judge-of-keys.md), run by a model. That change had caused it.

**How it showed.** A claim's first try did not run. A node that had got a new disk since gave its retry 409, for good.

**Cause.** That node's memory of plain writes began after the key was made, so the judge feared a first try as a plain write. That takes a schema change in between, which it checked only after a boot.

**Fix.** It checks that for every gap in the memory. Our first version then ran the keys of an old fleet in one that was founded from its backup, which an older test caught. So a fleet with no schema change of its own still refuses.

**Test.** `a_new_disk_runs_a_claim_whose_key_is_older_if_the_schema_has_not_changed`.
