# Clients ended for good on a node that had not heard of their table

**Found by** an independent test of the clients, run by a model.

**How it showed.** `meshrow watch` and `meshrow changes --table` reconnected through a balancer to a cut-off node, which lacked a new table. Both exited with "no such table".

**Cause.** The Rust client took that refusal as final, though the node was only behind.

**Fix.** A subscription that has had a result asks again with its last token, so only a node that holds as much can end it. After a timeout it asks without the token again, since that may cover a lost write. The feed's half is [fixed in the node](filtered_feed_skips_rows_on_lagging_node.md).

**Cost.** A query whose table was really dropped takes one more request to fail.

**Test.** `only_a_node_that_is_not_behind_can_end_a_subscription_by_refusing_its_query`. It fails without the fix.
