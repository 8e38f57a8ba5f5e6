# `UNION`, `DISTINCT` and `ORDER BY` changed computed values

Found by an independent attempt to break the fix for typed comparisons, run by a model.

A checksum that shared a result column with a `UUID` came back with hyphens, and a computed `'no'` below a `BOOLEAN` was refused. To sort
such a column, the converter put all of its parts in the stored form, and so changed what the query gave.

Sorting or merging a result now converts only the client's constants and parameters, and dates beside timestamps, as PostgreSQL does.
`EXCEPT` and `INTERSECT` are comparisons, and still convert everything.
The schema test `shared_values::sorting_and_uniting_rows_changes_no_computed_value` shows it.
