# Names that differ from PostgreSQL's after DDL

**Found by** an independent test of the clients and connectors, run by a model.

**Fixed.** An alias in a view's `WITH` query kept its capitals, because a written-out `*` hid it. `CREATE TABLE v (LIKE s, …)` made a column named `like`, and is
now refused. `definitions::a_new_columns_name_keeps_its_case_only_in_quotes` and `definitions::a_table_is_not_made_like_another` show them.

**Open.** A view's `count(*)` is named `count(*)` and not `count`. A view's column follows the rename of its table's. `CREATE TABLE Users` is `Users` in the catalog.
In each case SQLite gives the name. An alias, or a name in lower case, avoids all three.

We did not try a fix. Storing other names would change what HTTP, the file and programs of the second release see, and would make such views differ from their schema files.
`known_issue_that_a_views_column_is_named_after_its_text`, `known_issue_that_a_views_column_follows_a_rename` and `known_issue_that_a_tables_name_keeps_its_capitals`, in the PostgreSQL suite, are expected to fail.
