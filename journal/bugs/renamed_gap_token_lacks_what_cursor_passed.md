# After a rename's gap, a consumer missed rows for good

**Found by** an independent test of the clients, run by a model.

**How it showed.** A filtered feed passed a cut-off node's writes to another table. It resumed on a second node, where that table had taken the followed name. The consumer read the table with the gap's `after` and went on with its `from`. It got those rows from neither.

**Cause.** In our [fix for replaced tables](filtered_feed_skips_a_replaced_table.md), `from` was the consumer's cursor and `after` was the node's position. After a failover the first can cover more.

**Fix.** That `from` now goes back to what the node holds.

**Cost.** Transactions that the first node sent can come again.

**Test.** `the_cursor_of_a_renames_gap_covers_no_more_than_its_token`. It fails without the fix.
