# `USING` missed the rows of a view that computes its column

**Found by** a reading of the code, by a model.

**How it showed.** With a view of `upper(id) AS id`, `JOIN view USING (id)` found no UUID, where `ON` found them all.

**Cause.** A conversion needs text to wrap. `USING` has none, so a subquery's result is converted instead, and a view has no such text in the statement.

**Fix.** Such a view is read as a subquery that selects all its columns. The values of `json_each` had the same fault, and are refused in `USING`.

**Test.** `shared_values::using_converts_a_column_that_a_view_computes`, in the schema suite.
