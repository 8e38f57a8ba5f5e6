# A claim on its way runs beside its own retry

**Found by** an independent attempt to break the fix, run by a model.

**How it showed.** A linearizable table was replaced with a plain one. A far node had not heard of that, and forwarded a keyed deposit, which got `unknown_outcome`. The retry ran on that node as a plain write, and the leader ran the first try too. One deposit of 100 left 200.

**Cause.** A node keeps a key from the other ways only while its client waits. Forwarded statements name no schema, so the leader ran them though they were no claim any more.

**Fix.** The leader takes back keyed statements that have changed rows, and that neither write nor rely on a linearizable table in its schema. It saves no outcome and answers `not_ready`, so the retry runs once. This begins with format 7, since a node of 0.6.0 forwards some plain writes too. It costs a keyed claim one more decoding of its changes.

The node now also [keeps the key](unknown_claim_shares_its_key.md) until the first try can no longer run.

**Test.** `retries::ways::the_leader_runs_no_claim_that_has_become_a_plain_write_on_its_way`.
