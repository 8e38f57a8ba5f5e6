# An enclosed query gave other values than it does alone

**Found by** an independent test, run by a model. A random test then found the last case. [Enclosing](insert_select_copies_other_rows.md) brought them in, and no release has them.

| How it showed | Cause | Fix |
|---|---|---|
| A 64-bit integer from `(SELECT i … EXCEPT SELECT r …)` was rounded | Compounds were known by the words `UNION` and `VALUES` in the result's own text | The parser marks a compound subquery, and each name for it |
| `SET (a, b) = (… UNION …)` took another first row | SQLite does not sort a `UNION` for one row. The enclosure hid that limit, and added another operator | It keeps both |
| A `UNION` with `VALUES` in the middle lost `NOCASE` | After any `WITH`, SQLite gives such rows a collation | That query is enclosed without `WITH` |

**Cost.** A sorted `SELECT *` that shows a compound subquery is refused if it must be converted.

**Test.** `copied::a_query_gives_a_write_the_rows_and_values_that_it_gives_in_sqlite` and the test after it now draw these forms.
