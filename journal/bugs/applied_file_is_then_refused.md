# `schema apply` refused the file that it had just applied

Found by an independent attempt to break the fix for typed comparisons, run by a model.

The file added a column with a constant in its `CHECK`, to a table that had an older clause which cannot be converted. The file's table was
converted whole or not at all, so the new column no longer matched. Each clause that can be converted now is.
The schema test `shared_values::a_file_matches_once_applied_beside_a_clause_that_is_older_than_the_rules` shows it.
