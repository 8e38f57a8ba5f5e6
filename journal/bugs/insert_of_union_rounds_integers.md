# An insert of a `UNION ALL` rounded 64-bit integers

**Found by** an independent test, run by a model.

**How it showed.** In a table with a timestamp that defaults to the clock, a `UNION ALL` of a `REAL` and an `INTEGER` column stored `443.0`, and a rounded
1799452800123456789.

**Cause.** To add the exact time, the query was made a subquery. SQLite gives a subquery's column one affinity, and `REAL` turns integers into reals.

**Fix.** The default is added to each arm and row, and the query stays where it is. One function encloses the queries that still need it. It ends a compound
with an arm that has no rows and only calls, for which SQLite drops the affinity.

**Cost.** None measured.

**Test.** `copied::a_query_gives_a_write_the_rows_and_values_that_it_gives_in_sqlite`, in the schema suite.
