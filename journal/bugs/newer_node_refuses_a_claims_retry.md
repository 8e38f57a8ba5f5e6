# A newer node refuses a claim that has never run

**Found by** an independent test of [the judge of keys](../one-judge-of-keys.md), run by a model. That change had caused it.

**How it showed.** A claim's first try did not run. A node that had got a new disk since gave its retry 409, for good.

**Cause.** That node's memory of plain writes began after the key was made, so the judge feared a first try as a plain write. That takes a schema change in between, which it checked only after a boot.

**A fix that was undone.** We checked that for every gap in the memory. Its first version ran an old fleet's keys in one that was founded from its backup. Then an independent test, run by a model, had a cut-off node run a key as a plain write just after the others had made that table linearizable. On a new disk, the retry ran again as a claim. So a key that is younger than the last schema change may still have met the old schema. The rule for boots makes the same assumption, and has not been tested for this.

**Test.** `known_issue_a_new_disk_refuses_a_claim_whose_key_is_older_though_the_schema_has_not_changed`.
