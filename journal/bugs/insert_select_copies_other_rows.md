# `INSERT … SELECT` copied other rows than its query selects

**Found by** an independent test, run by a model.

**How it showed.** `INSERT INTO t SELECT CAST(ref AS INTEGER) AS id … WHERE id > '50'` copied no rows, though the query alone gave two.

**Cause.** The test for a rounded key was put around the result, in its place. The alias then named a call, which has no affinity and no collation.
The same changed `DISTINCT`, `UNION`, and grouping or sorting by that result, as well as `SET (a, b) = (SELECT …)` and a subquery that is compared
with a typed column.

**Fix.** A result that its own query uses again is converted around the query, by `normalise/enclosure.rs`. Where that cannot be done, as in a
comparison of rows, the statement is refused. Text that a query gives to a typed column is now converted too, where it used to fail the `CHECK`.

Putting the expression in place of each alias was not tried: it would repeat parameters, and would not help `DISTINCT`.

**Cost.** Such a query runs as a subquery. A copy from a column of another type calls a function for each value.

**Tests.** `copied::a_query_gives_a_write_the_rows_and_values_that_it_gives_in_sqlite` compares random writes with plain SQLite. The two tests after it
cover typed columns. All are in the schema suite.
