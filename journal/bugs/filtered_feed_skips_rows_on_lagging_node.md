# A filtered feed skipped rows on a node that lacked a rename

**Found by** an independent test of the clients, run by a model.

**How it showed.** A table was replaced while one node was cut off. The consumer met the gap, read the table again, and resumed on that node. It got the old table's rows under the followed name, and never got the new table's. If the node had not heard of the name at all, the feed got 404, which ended the client for good.

**Cause.** Our [fix for replaced tables](filtered_feed_skips_a_replaced_table.md) judged rows by their names at the cursor. Where the cursor was ahead of the node, it used the node's older names. The 404 went by the node's present schema, so it also hit a cursor from before a rename or a drop.

**Fix.** `Cursor::goal` wants nothing until the node has the cursor's schema. That covers unfiltered feeds too, whose rows had the old names. A followed name is refused only if no table can have had it at the cursor or since. We did not refuse such a cursor with 503, since a node is often just milliseconds behind, and programs are told that any node will do.

**Cost.** A consumer on a cut-off node gets only heartbeats, even for that node's own writes. A misspelt name is not noticed while the cursor is ahead of the node.

**Tests.** `history::feed::a_node_that_lacks_the_schema_of_a_cursor_sends_no_rows_until_it_has_it` and `a_limited_feed_resumes_though_its_table_has_lost_its_name_since`. Each fails without its part of the fix.
