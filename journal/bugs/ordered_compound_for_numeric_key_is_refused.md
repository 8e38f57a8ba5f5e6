# An inserted compound cannot be ordered by the expression of its key

Found by an independent attempt to break the fix for typed comparisons, run by a model.

This is open. `INSERT INTO t (id) SELECT id + 20 FROM t UNION SELECT 9 ORDER BY id + 20` fails, because the key's expression is wrapped in a
test and the `ORDER BY` term no longer matches it. `ORDER BY 1` or an alias works. Moving the test outside the compound was not done, since SQLite may
apply a column's affinity to a compound that is read as a subquery, which could change values in silence.
The schema test `shared_values::known_issue_that_a_compound_for_a_numeric_key_cannot_be_ordered_by_its_expression` shows it.
