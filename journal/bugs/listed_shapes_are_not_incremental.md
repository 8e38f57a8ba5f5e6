# Shapes that the manual lists were not incremental

**Found by** an independent test of subscriptions and their clients, run by a model.

**How it showed.** An alias without `AS`, `HAVING` on a grouped column, or `FILTER` on `min` made a query run in full after each
write.

**Cause.** An alias was recognised only after `)`. The totals gave up at any column outside an aggregate, and at a `FILTER` that
would hide a collation.

**Fix.** An alias is recognised after anything that ends an expression. A term that reads only grouped columns is computed in the
totals' input, where those keep their affinities. A collation is probed on the argument itself. A single term that mixes a grouped
column with an aggregate, such as `count(*) > port`, still needs an index on the group, as the manual now says.

**Test.** `spelling_does_not_decide_what_is_incremental` in `crates/live/tests/live/costs.rs`.
