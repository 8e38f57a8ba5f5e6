# A view with arithmetic rounded fractions to integers

**Found by** an independent test of the PostgreSQL port's fixes, run by a model. No release had this bug.

**How it showed.** On the PostgreSQL port, the view `SELECT n + 1 FROM t UNION ALL SELECT n * 0.25 FROM t` gave 3 for 2.5. So did
`SELECT sum(n) FROM (SELECT n * 0.25 AS n FROM t) q`.

**Cause.** The port sends a view's `numeric` as a `bigint` if it is a sum of integers. It guessed that from the column's name and from the text
of its outermost expression, which show neither a later arm of a union nor the inside of a subquery.

**Fix.** The translator records for each expression whether it comes from integers alone. Any other `numeric` is a `double precision`.

**Test.** `exact::a_view_that_is_made_on_this_port_computes_as_in_postgresql`, in the PostgreSQL suite.
