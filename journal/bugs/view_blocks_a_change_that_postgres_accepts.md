# Some views block a change that PostgreSQL accepts

**Found by** an independent test of the fixes to views, run by a model.

| The view | What is refused | Cause |
|---|---|---|
| `SELECT * FROM (a JOIN b ON …)` | Adding to `b` a name that `a` has, with `42702` | The `*` is written out as bare names, since the join in parentheses is not looked into |
| `… a JOIN (b JOIN c ON …) ON b.x = a.id` | Renaming or dropping a column of any table, with `42703` | SQLite's `ALTER TABLE` does not find `b.x` in the view |
| `SELECT * FROM old`, where `old` has a `*` that is not written out | Renaming a column that it shows, with `42703` | The names of `old` follow the rename |

**Open.** No fix was tried. Each is a refusal that names the view, and nothing is changed. Drop the view first, and create it again last.

**Test.** `known_issue_that_a_join_in_parentheses_blocks_a_new_column`, in the PostgreSQL suite, is expected to fail.
