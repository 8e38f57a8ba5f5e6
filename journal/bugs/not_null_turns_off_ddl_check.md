# `VARCHAR(n) NOT NULL` turned off the check of a table's DDL

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** Beside `VARCHAR(50) NOT NULL` or `DEFAULT false NOT NULL`, the PostgreSQL port accepted columns that it otherwise refuses.
Inserts then stored the string `current_user`, NULL for a `SERIAL`, and wrong generated values.

**Cause.** DDL with any of SQLite's own syntax is not checked, since PostgreSQL would reject it. A `NOT NULL` after a parenthesis or a value was
taken for SQLite's operator, as in `WHERE f(x) NOT NULL`.

**Fix.** In a column's definition, outside parentheses, `NOT` starts a constraint.

**Cost.** Tables that slipped through are now refused when they are created again. Those that exist stay as they are.

**Tests.** `definitions::not_null_does_not_hide_a_column_that_sqlite_would_read_otherwise`, in the PostgreSQL suite.
`definitions::ordinary_tables_are_accepted` has columns in the styles of common ORMs.
