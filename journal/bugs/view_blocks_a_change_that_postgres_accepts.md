# Some views block a change that PostgreSQL accepts

**Found by** an independent test of the fixes to views, run by a model.

| The view | What is refused | Cause |
|---|---|---|
| `SELECT * FROM (a JOIN b ON …)` | Adding to `b` a name that `a` has, with `42702` | The `*` is written out as bare names, since the join in parentheses is not looked into |
| `… a JOIN (b JOIN c ON …) ON b.x = a.id` | Renaming or dropping a column of any table, with `42703` | SQLite's `ALTER TABLE` does not find `b.x` in the view |
| `SELECT * FROM old`, where `old` has a `*` that is not written out | Renaming a column that it shows, with `42703` | The names of `old` follow the rename |

**Fix.** For the first, [binding](../views.md) looks into the parentheses. For the second, planning drops the view, makes the change and creates the view again, with the new name if it uses it.
For the third, a view that another reads gets its `*` listed and keeps its names, if the rename would otherwise fail.

**What is still refused.** Renaming a column that a view joins on by `USING` or `NATURAL`. Writing the join with `ON` would change the types of merged columns.

**Tests.** `a_later_name_leaves_a_views_rows_as_they_are_whoever_made_it` and `a_view_that_another_reads_keeps_its_names_through_a_rename`, in the schema suite.
