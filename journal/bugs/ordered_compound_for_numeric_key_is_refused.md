# An inserted compound could not be ordered by the expression of its key

**Found by** an independent attempt to break the fix for typed comparisons, run by a model.

**How it showed.** `INSERT INTO t (id) SELECT id + 20 FROM t UNION SELECT 9 ORDER BY id + 20` failed.

**Cause.** The key's expression is wrapped in a test, so the `ORDER BY` term no longer matched it.

**Fix.** A term that repeats a result of the compound becomes that result's number, if either is converted. Moving the test outside the compound
was not done, since SQLite may apply a column's affinity to a compound that is read as a subquery.

**Test.** `shared_values::a_compound_is_ordered_by_an_expression_that_is_converted`, in the schema suite.
