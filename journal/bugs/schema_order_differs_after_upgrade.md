# A file that an earlier release compacted lists its schema in another order

**Found by** an independent test that checked recorded histories, run by a model.

**How it shows.** One node was compacted under the second release. After the whole fleet's upgrade, a query of `sqlite_schema` with no `ORDER BY` still gives
the same rows in another order there. The order of each table's indexes is the same, so no plan differs.

**Cause.** That release's [`compact` put all tables first](compact_reorders_schema.md). The file records the order within tables, indexes and views, but not between them.

**Why it is open.** The node cannot work out its old order, so the only local fix is for every node to keep tables first. That means editing `sqlite_schema` in the live
file after each schema change, each snapshot and each start, from the format's decree on. Sorting once at that decree is not enough, since a node that merges a peer's changes skips it.
We judged that riskier than the fault, and did not build it.

**Way round.** Add `ORDER BY`, or replace the node's directory with an empty one after a clean stop.

**Test.** In `tests/upgrade.rs`, `known_issue_a_file_that_the_previous_release_compacted_lists_its_schema_in_another_order`, which is expected to fail.
