# A newer node refuses a claim that has never run

**Found by** an independent test of [the judge of keys](../one-judge-of-keys.md), run by a model. That change had caused it.

**How it showed.** A claim's first try did not run. A node that had got a new disk since gave its retry 409, for good.

**Cause.** That node's memory of plain writes began after the key was made, so the judge feared a first try as a plain write. That takes a schema change in between, which it checked only after a boot.

**A fix that was undone.** We checked that for every gap in the memory. Its first version ran an old fleet's keys in one that was founded from its backup. Then an independent test, run by a model, had a cut-off node run a key as a plain write just after the others had made that table linearizable. On a new disk, the retry ran again as a claim. So a key that is younger than the last schema change may still have met the old schema.

**Fix.** The key's time proves too little, but the schema's history can prove more. If the claim writes a linearizable table by a name that no plain table has ever had, then on every earlier schema it was a claim too, or failed. So such a claim runs, if its key is also younger than the last schema change, which keeps out an old fleet's keys. A node that has booted asks for the same proof, [unless its disk had the schema before the key was made](booted_node_refuses_older_claims.md).

**What remains.** The claim is still refused if a plain table once had that name, or if the fleet has had over 256 schema changes, since the history then ends. On a new disk, a claim can also use the key of another, plain request that only the old disk knew of.

**Tests.** `a_new_disk_runs_an_older_claim_on_a_table_that_has_never_been_plain`, and for what remains, `known_issue_a_new_disk_refuses_an_older_claim_on_a_table_that_was_once_plain`.
