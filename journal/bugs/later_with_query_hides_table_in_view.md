# In a view, a later `WITH` query hides a table

**Found by** an independent attempt to break [the fixes to views](added_column_changes_a_views_rows.md), run by a model. The second and third releases have it.

**How it shows.** On the PostgreSQL port, a view of `WITH w AS (SELECT id FROM b), b AS (…) SELECT id FROM w` gives the rows of the second `WITH` query. PostgreSQL gives those of the table `b`.
The same happens with `WITH "B"` beside a table `b`. Outside a view both are right.

**Cause.** SQLite resolves a stored view's names. It lets a `WITH` query see later ones, and ignores case. The port refuses such a view only if it says `public.b`.

**Fix.** The port reads a new view by PostgreSQL's scopes, and [renames each `WITH` query](../views.md) whose name also stands for something else there.

A view that 0.3.0 stored cannot be mended, since one that was written in SQLite's dialect has the same text and is right. So the port refuses to read a view in which the two scopes differ, until it is created again there.

**Tests.** The script `views` in the PostgreSQL suite, and `stored_sql::the_postgresql_port_refuses_an_old_view_in_which_a_with_query_hides_a_table`.
