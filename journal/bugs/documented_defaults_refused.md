# The manual's own defaults were refused

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** `TIMESTAMPTZ DEFAULT CURRENT_TIMESTAMP` got an error about a `CHECK` that the user had not written. Indexes and generated columns on such columns were refused too.

**Cause.** SQLite's authorizer reports the functions of a column's default whenever the column is read, and the rules took them for the expression's own.

**Fix.** A function counts only if the expression's text calls it.

**Tests.** `converted::a_default_does_not_count_…`, in the schema suite.
