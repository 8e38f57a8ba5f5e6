# A template got other names and numbers than its query gave

**Found by** an independent test of the commands, run by a model.

**How it showed.** The column `Port` became `port`, and 7 became 7.0.

**Cause.** To follow its order, the query was put in a subquery. There SQLite names columns by their spelling, and applies the first arm's affinity.

**Fix.** The query runs as it is, and a [companion](../exact-files.md#a-change-of-order-alone) follows its order.

**Test.** `commands::renderings::a_template_gets_exactly_…`.
