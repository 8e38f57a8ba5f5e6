# `compact` changed the order of `sqlite_schema`

**Found by** an independent test that checked recorded histories, run by a model.

**How it showed.** After `meshrow compact` on one node, a query of `sqlite_schema` gave its rows in another order there than on the peers.

**Cause.** `VACUUM INTO` writes all tables first, then the indexes, then the views.

**Fix.** The packed copy's schema rows get their old row ids back before it is installed. A file that an earlier release compacted keeps its
order until it takes a peer's snapshot. That is [still open](schema_order_differs_after_upgrade.md).

**Test.** `space::compacting_keeps_the_order_of_the_schemas_objects`. It fails on the release before.
