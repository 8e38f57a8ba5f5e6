# A typed generated column was compared as text

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** Over HTTP, `enabled = 'true'` missed a row of `enabled BOOLEAN AS (meta ->> 'enabled')`. So did times and UUIDs.

**Cause.** A generated column has no constraint. Unless its expression gave the stored form, it counted as having no type.

**Fix.** It has its declared type, and is converted where it is compared.

**Cost.** In SQLite's dialect such a comparison uses no index, and new DDL must convert the column itself. An expression in `datetime()`, `date()`,
`lower()` or `CAST(… AS INTEGER)` avoids both.

**Test.** `shared_values::a_generated_column_is_compared_…`, in the schema suite.
