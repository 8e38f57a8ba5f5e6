# Dropping a column ended subscriptions that did not use it

Found by an independent test of the clients' interfaces, run by a model.

**How it showed.** One transaction dropped a column that a subscription filtered on, and inserted a row into its table. Every other subscription of that lane, on
any table, ended with "start over" and a syntax error.

**Cause.** A lane looks up the changed rows' values in the columns that its subscriptions filter on, and does so before it plans them again. It left the dropped
column out, and so prepared `SELECT  FROM …`. An error there ends the whole lane.

**Fix.** A look-up that needs a dropped column is skipped. Its subscription is planned again in the same round.

**Test.** `dropping_a_column_that_one_stream_filters_on_ends_no_other` in the suite of live queries.
