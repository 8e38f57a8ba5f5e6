# A subscription's grouped rows differed from the query's for good

**Found by** an independent test of subscriptions and their clients, run by a model.

**How it showed.** After a write, `group_concat` came in another order than in a fresh query, and a tied `max` showed another
row's columns.

**Cause.** A group was computed again with its value added to the filter. SQLite chose another index for that statement, and so
met the group's rows in another order.

**Fix.** The planner notes each `SELECT` whose values may depend on the order of rows: aggregates other than the plain totals,
bare columns, `LIMIT`, windows, and any choice among values that are equal but not the same. It uses a rewritten statement for
those only if SQLite's plan reads their tables in the same order, by the same indexes and forwards. Otherwise the query runs as
written. Refusing every `group_concat` would have been simpler, but the manual lists it as incremental, and it mostly is.

**Cost.** Such a query whose plans differ is no longer incremental, and `incremental=true` refuses it with that reason. Planning
compiles a few more statements.

**Test.** `values_that_depend_on_the_order_of_rows_equal_the_querys` in `crates/live/tests/live/as_written.rs`, and the random
`so_do_values_that_depend_on_the_order_of_rows` in `property.rs` beside it.
