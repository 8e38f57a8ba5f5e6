# A subscription with a lost token never said that its table was gone

**Found by** reading.

**How it showed.** Against a mock, a subscription reported only `token_timeout`, though each node had refused its query.

**Cause.** After a refusal the Rust client [asks again with its last token](feed_client_dies_on_lagging_node.md). If that covers a lost write it never arrives, and the client gave the timeout in place of the refusal.

**Fix.** Each interruption now carries the refusal. If the token expires, the subscription ends with the refusal. Until then it still tries again, since a timeout cannot tell a lost write from a late one.

**Test.** `a_subscription_whose_token_never_arrives_tells_of_the_refusal_and_ends_with_it`. It fails without the fix.
