# An added column changed a view's rows

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** A view from the PostgreSQL port had `NOT EXISTS (SELECT 1 FROM routes WHERE service = name)`, where `name` was the outer query's. Once `routes` got a
column `name`, the view listed other rows. A `NATURAL JOIN` went empty, and a `*` in a subquery or before `IS DISTINCT FROM` took in the new column.

**Cause.** SQLite keeps a view as text and resolves its names at each use. Only an outermost `*` was written out, and its `FROM` was found by the first such word.

**Fix.** A `*` is [written out at any depth](star_view_blocks_rename_and_add.md). Before the port adds or renames a column, it compiles each view of that table twice: with the
new name, and with the old or an unused one. If SQLite's two programs differ, the change gets `0A000`. A test of the view's words would also have refused harmless names.

That fix left out `DROP COLUMN`, after which a subquery's name fell through to the outer table, as a second independent test found. The port now drops the column
in its trial copy and makes the same comparison for adding it again.

That refused names which PostgreSQL accepts, left HTTP and SQLite's dialect unchecked, and did not see a `NATURAL JOIN` with one table on both sides.
So views are now [bound](../views.md), and the check is part of planning, on every interface.

**Tests.** `views::a_later_column_or_name_leaves_a_views_rows_as_they_are`, `views::a_name_that_would_change_a_views_rows_is_refused` and
`views::a_column_that_a_view_reads_is_not_dropped_though_its_name_would_find_another`, in the PostgreSQL suite, and those of `views` in the schema suite.
