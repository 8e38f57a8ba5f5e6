# A view sent an array constant as text

**Found by** an independent test, run by a model.

**How it showed.** Drivers got a string from a view's column `coalesce(tags, '{}'::text[])`, and a list from the same query.

**Cause.** The cast was stored as `CAST('{}' AS TEXT)`, and the port finds a view's types from its stored text.

**Fix.** A view keeps the brackets, which SQLite ignores. One that an earlier release stored has lost them, and must be created again.

**Tests.** `exact::a_view_sends_an_array_constant_as_an_array`, in the PostgreSQL suite.
