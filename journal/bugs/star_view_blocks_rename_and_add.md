# A view's `*` blocked later schema changes

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** With `SELECT * FROM v` over another view, a `WITH` query or a subquery, renaming the table's column failed. With `SELECT * FROM s JOIN r`, so did
adding to `r` a name that `s` had. PostgreSQL and the second release accept both.

**Cause.** [Writing the `*` out](ddl_differs_from_postgres_in_silence.md) gave bare names, also for columns whose names follow a rename.

**Fix.** A `*` is written out where it meets a table, with that table's name before each column. Over a source that cannot gain columns it stays. Under `USING` or
`NATURAL` only the shared names are bare. A first fix left all of those bare, which a second independent test found, with a `*` under `EXISTS` and `EXCEPT` that was passed over. A `NATURAL JOIN` with no shared column, which made a translated view unreadable, now joins all rows.

**Cost.** As in PostgreSQL, a column that an inner `*` stands for cannot be dropped under the view.

**Test.** `views::a_later_column_or_name_leaves_a_views_rows_as_they_are`, in the PostgreSQL suite.
