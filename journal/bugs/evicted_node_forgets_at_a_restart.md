# An evicted node forgot its eviction at a restart

**Found by** an independent test, run by a model.

**How it showed.** A node was told of its eviction, and the others changed the secret. After a restart it passed health, showed deleted rows and acknowledged writes that nobody would get.

**Cause.** It learns of an eviction from a refused handshake, and kept that only in memory. So did a retired node that learnt the same way.

**Fix.** It saves either verdict in its directory, and obeys it at each start of that member.

**Test.** `an_evicted_node_that_has_been_told_answers_nothing_after_a_restart_with_no_peer_in_reach`.
