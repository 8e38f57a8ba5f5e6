# A replaced or dropped view gave its old rows for good

Found by an independent test of the SQL interface, run by a model.

**How it showed.** A view over `VALUES` was replaced, and a node that had queried it went on giving the old rows, also after it was dropped.

**Cause.** A reader keeps compiled statements by their text, and SQLite never checks one that reads no table. Subscriptions had a cache of their own
with the same fault.

**Fix.** A reader [drops them when the schema's number changes](query_uses_old_schema.md), on both ports. A subscription's connection drops its own whenever it loads the catalog.

**Test.** `a_view_that_reads_no_table_is_replaced_and_dropped_for_queries_and_subscriptions` in the node's suite.
