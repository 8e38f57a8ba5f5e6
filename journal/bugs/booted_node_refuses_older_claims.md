# A booted node refused keyed claims that had never run

**Found by** an independent test, run by a model, of [the fix for new disks](newer_node_refuses_a_claims_retry.md). No release had it.

**How it showed.** After a boot, a node gave 409 to older keys of guarded plain writes, of claims on a table that had been made again, and of all claims once the fleet had had over 256 schema changes.

**Cause.** The node asked the schema's whole history to prove that the request had never been a plain write. But a lost try can have met only the schemas from the booted disk's onwards.

**Fix.** The memory of keys notes when its disk got the current schema. If that was before the key was made, every lost try had that schema too, so the claim runs. Only otherwise does the history decide.

We did not go back to the time of the change itself. A cut-off node runs a younger key on the old schema, and after a boot from an image it ran that key again. Nor does the schema at the node's start prove anything, since it catches up first.

**What remains.** If the node got the last schema change only after the key was made, as when it was down, it needs the same proof as a new disk. The same holds if the boot lost the note of that change, which is not in the log.

**Tests.** `a_booted_node_runs_older_claims_if_it_had_the_schema_before_their_keys` and `an_old_image_runs_no_key_again_that_met_the_old_schema_after_the_change`.
