# Names that differ from PostgreSQL's after DDL

**Found by** an independent test of the clients and connectors, run by a model.

**Fixed.** An alias in a view's `WITH` query kept its capitals, because a written-out `*` hid it. `CREATE TABLE v (LIKE s, …)` made a column named `like`, and is
now refused. `definitions::a_new_columns_name_keeps_its_case_only_in_quotes` and `definitions::a_table_is_not_made_like_another` show them.

**Fixed later.** A view's `count(*)` was named `count(*)` and not `count`, and its column followed the rename of its table's. The port now [gives each result an alias](../views.md).
`CREATE TABLE Users` was `Users` in the catalog, and is now `users`. The scripts `views` and `names` in the PostgreSQL suite show these.
