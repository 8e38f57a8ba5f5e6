# A number in quotes, a named window or NATURAL JOIN made DDL fail

**Found by** an independent attempt to break the round's fixes, run by a model.

**How it showed.** On the PostgreSQL port, `CHECK (n > '0')` and views with a named window or `NATURAL JOIN` got `0A000`. The last release took them, and both dialects read them alike.

**Cause.** The audit of DDL refuses what the translator does not know, and it took every string as a number for a difference. But SQLite does convert a string that is compared with a table's column of numbers.

**Fix.** The audit lets such a comparison pass, reads a named window where it is defined, and reads `NATURAL` as `USING`. That showed a second bug: SQLite leaves a join's shared columns in place while PostgreSQL moves them first, so `SELECT *` in a view gave one column another's type. The audit now follows SQLite's order.

**Cost.** A new view with `*` for a join whose columns the dialects order differently is refused. One with `<<` still is, since the widths of integers differ.

**Tests.** `ddl_is_refused_only_where_sqlite_would_read_it_otherwise` and `a_views_columns_keep_their_types_where_sqlite_orders_a_joins_columns_otherwise` in `crates/meshrow/tests/postgres/meanings.rs`.
