# An incremental subscription ended on a node that had not heard of its index

**Found by** an independent test of the clients, run by a model.

**How it showed.** `meshrow watch --incremental` failed over to a cut-off node, and exited with "the subscription is not incremental".

**Cause.** The Rust client [asked again with its token](feed_client_dies_on_lagging_node.md) only after `bad_sql`. This refusal is `bad_request`.

**Fix.** An incremental subscription doubts that code too.

A node that had the index in its schema, but was still building it, gave the same final refusal, and no token helps there. It now answers `overloaded` while it builds any index.

**Cost.** A subscription whose index was really dropped takes one more request to fail.

**Test.** `only_a_node_that_is_not_behind_can_say_that_a_subscription_is_no_longer_incremental` and `an_incremental_subscription_that_needs_an_unbuilt_index_may_try_again`. Each fails without its fix.
