# A booted node refused every claim with a bare key

**Found by** an independent test, run by a model, of [the fix for bare keys on new disks](bare_key_runs_again_as_a_claim.md). No release had it.

**How it showed.** After a boot, and while any member was down, fresh bare keys got 409 if the fleet had had over 256 schema changes, or if one linearizable table had replaced another.

**Cause.** Only the schema's history could clear a bare key, and it asked that no other table had ever had the name.

**Fix.** A lost try can have met only the schemas from the booted disk's onwards. So the claim runs if the disk had today's schema before the boot. If an earlier boot is still in doubt, the schema must be older than that one too. The history now also tells which earlier tables were linearizable, and only a plain one counts against the claim.

**What remains.** A replaced disk knows nothing of its predecessor's schema. In a fleet with over 256 schema changes it refuses bare keys for a day, as it does for plain writes. The same holds until the next seal for a booted node that missed a schema change.

**Tests.** `a_booted_node_runs_claims_with_bare_keys_if_it_had_the_schema_before`, `only_a_schema_from_before_every_boot_in_doubt_counts_as_kept` and `a_new_disk_runs_no_bare_key_again_whose_table_has_become_linearizable`.
