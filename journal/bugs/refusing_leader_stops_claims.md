# A leader whose rows differ stops every node's claims

**Found by** an independent test, run by a model.

**How it shows.** The audit made the leader refuse a table. Claims on the two sound nodes then got 503 for as long as that lasted, and a key that had met this got 503 even afterwards.

**Cause.** Nothing took the lead from such a node. And the leader saved every refusal as its key's outcome, though this one was about the leader, and not about the data.

**Fix.** A node that refuses a table tells its peers no round-trip time, so none hands it the lead, and it hands over to any voter that does tell one. That needs no new message. If all refuse, the lead stays. A retryable error, a timeout or an internal error is not saved, and one that 0.6.0 saved is ignored.

**Tests.** `audit::leading::a_node_that_refuses_a_table_leaves_the_lead_to_another` and `only_a_verdict_uses_up_a_key`.
