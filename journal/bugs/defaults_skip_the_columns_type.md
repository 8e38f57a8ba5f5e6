# Defaults and generated values skip their column's type

**Found by** an independent test of the clients and connectors, run by a model.

**Cause.** SQLite computes them, and knows nothing of lengths, padding, zones or overflow.

**How it showed.** `CURRENT_TIMESTAMP` as the default of a `TEXT` column was in UTC and in whole seconds. A generated value could be longer than its `VARCHAR(n)`.

**Fixed.** Defaults [go through the translator](../one-translator.md#columns), and a translated write checks each generated value.
`scripts/columns.txt`, in the PostgreSQL suite, shows both.
