# A new disk ran a bare key again as a claim

**Found by** a model that read the code.

**How it showed.** A plain write ran with a bare key. Its table was made linearizable, its node's disk was replaced, and the retry ran again.

**Cause.** A gap in the node's replies was not held against a claim with a bare key, for fear of refusing all of those for a day.

**Fix.** It is held against the claim, unless [its table was never plain](newer_node_refuses_a_claims_retry.md). That is the rule for UUIDv7s too. It also covers a boot until the next seal, [unless the disk had the schema before](booted_node_refuses_bare_claims.md).

**Cost.** Meanwhile such a node reads the schema's history for each claim with a bare key. It refuses those that the history cannot clear, as it refuses plain writes with bare keys.

**Test.** `a_new_disk_runs_no_bare_key_again_whose_table_has_become_linearizable`.
