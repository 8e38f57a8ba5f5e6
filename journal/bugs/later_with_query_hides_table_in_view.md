# In a view, a later `WITH` query hides a table

**Found by** an independent attempt to break [the fixes to views](added_column_changes_a_views_rows.md), run by a model. It is open, and the second release has it too.

**How it shows.** On the PostgreSQL port, a view of `WITH w AS (SELECT id FROM b), b AS (…) SELECT id FROM w` gives the rows of the second `WITH` query. PostgreSQL gives those of the table `b`.
The same happens with `WITH "B"` beside a table `b`. Outside a view both are right.

**Cause.** SQLite resolves a stored view's names. It lets a `WITH` query see later ones, and ignores case. The port refuses such a view only if it says `public.b`.

**Not fixed.** No fix was tried. The port could refuse these two shapes as well. Give the `WITH` query a name that no table has.

**Test.** `known_issue_that_a_later_with_query_hides_a_table_in_a_view` is expected to fail.
