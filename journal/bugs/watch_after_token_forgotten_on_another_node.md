# A subscription forgot its token when a balancer moved it

**Found by** an independent test of the clients, run by a model.

**How it showed.** `meshrow watch --after TOKEN` ran through a balancer. Its node died, and it started over on a node that lacked the token's delete. It showed the deleted row.

**Cause.** The Rust client sent `after` only until its first result, since one node never goes back.

**Fix.** It sends the token at every connection. Once it has had a result, `token_timeout` only interrupts it, and it goes on without a token that has expired.

**Rejected.** Sending the stream's own latest token would keep the reader from going back at all. But that token covers every write that the old node held,
so one unsent write on a dead node would freeze the reader for good. Reads are promised not to go back only on one node.

**Cost.** A reader stays interrupted while the only nodes in its reach lack the token's write.

**Test.** `every_node_behind_a_balancer_is_asked_for_the_token_until_it_expires` in `crates/client/tests/subscriptions.rs`.
