# `COPY` beside a generated column ignored the time zone

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** `COPY t FROM STDIN` with no list of columns stored 09:00 in Tokyo as 09:00 UTC, if a generated column came before an ordinary one.
Lengths and precisions were not kept either.

**Cause.** `COPY` runs an `INSERT`, which had no list either. In PostgreSQL such an `INSERT` gives values to generated columns too, and is
rejected for that. So it was read in SQLite's dialect.

**Fix.** For a table with a generated column, the `INSERT` lists the others.

**Cost.** Such a `COPY` gets `40001` if a column is renamed before it commits.

**Test.** `definitions::a_copy_beside_a_generated_column_is_read_as_in_postgresql`, in the PostgreSQL suite.
