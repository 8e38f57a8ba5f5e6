# Defaults and generated values skip their column's type

**Found by** an independent test of the clients and connectors, run by a model.

**Cause.** SQLite computes them, and knows nothing of lengths, padding, zones or overflow.

**Fixed.** The PostgreSQL port refuses a constant default that PostgreSQL would store otherwise: one that does not fill a `CHAR(n)` or fit a `VARCHAR(n)`, a bare JSON number
whose digits would change, and `'Infinity'`. `definitions::values_that_sqlite_would_compute_or_store_otherwise_are_refused` shows them.

**Open.** `CURRENT_TIMESTAMP` as the default of a `TEXT` column, or inside an expression, is in UTC and in whole seconds. A generated value may be longer than its `VARCHAR(n)`.
We did not try a fix. Other programs compute generated columns too, so only a refusal is possible there, and it would hit common definitions that are right for their data.
`known_issue_that_a_computed_default_has_sqlites_clock` and `known_issue_that_a_generated_value_ignores_its_length`, in the PostgreSQL suite, are expected to fail.
