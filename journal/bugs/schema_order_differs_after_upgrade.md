# A file that an earlier release compacted lists its schema in another order

**Found by** an independent test that checked recorded histories, run by a model.

**How it shows.** One node was compacted under the second release. After the whole fleet's upgrade, a query of `sqlite_schema` with no `ORDER BY` still gives
the same rows in another order there. The order of each table's indexes is the same, so no plan differs.

**Cause.** That release's [`compact` put all tables first](compact_reorders_schema.md). The file records the order within tables, indexes and views, but not between them.

**Fix.** The node cannot work out its old order, so from format 4 on every node keeps tables first, then indexes, then views. Sorting once at that decree is not enough, since a node that
merges a peer's changes skips it. So it is done in each commit that saves the ledger after the schema has changed, which covers decrees, snapshots and replays. Only row ids change.

**Test.** `a_file_that_the_previous_release_compacted_lists_its_schema_as_its_peers_do`, in `tests/upgrade_midway/`. It now starts from 0.4.0, whose `compact` keeps the order.
