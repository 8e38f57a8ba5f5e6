# `INSERT … SELECT *` failed with "no such column"

Found by an independent attempt to break the fix for typed comparisons, run by a model.

`INSERT INTO t SELECT * FROM (SELECT ?, ?, …)` failed on any table with an integer key. To test the key, the converter spelt the star out, and
guessed the names that SQLite gives to unnamed columns. From the sixth of one name on, those are random.

Such a query now becomes a `WITH` query with numbered columns, and the conversions go outside it.
The schema test `shared_values::a_star_is_inserted_whatever_its_columns_are_called` shows it.
