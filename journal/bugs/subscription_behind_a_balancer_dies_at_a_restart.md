# Behind a balancer, a restart ended a subscription for good

**Found by** an independent test of subscriptions and their clients, run by a model.

**How it showed.** `meshrow watch` exited with "does not reply like a Meshrow node: HTTP status 503".

**Cause.** Any reply that was not a node's counted as final.

**Fix.** A foreign 5xx, 408 or 429 is an interruption, for every call. Once a subscription has had a result, so is any other
foreign reply and any TLS failure. Before that they stay final, so that a wrong address fails at once.

**Test.** `what_a_balancer_says_in_a_nodes_place_only_interrupts` in `crates/client/tests/subscriptions.rs`.
