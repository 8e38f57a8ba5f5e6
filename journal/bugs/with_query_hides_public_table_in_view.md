# A `WITH` query took the place of `public.t` in a view

**Found by** an independent test of the fixes to views, run by a model.

**How it showed.** `CREATE VIEW v AS WITH t AS (SELECT 1 AS z) SELECT * FROM public.t` gave the `WITH` query's row. PostgreSQL gives the table's rows.

**Cause.** A view is stored without `public.`, so the name then found the `WITH` query.

**Fix.** Such a view gets `0A000`. One that an earlier release stored has lost the schema's name, and stays as it is.

**Test.** `views::a_with_query_does_not_take_the_place_of_a_table_that_has_its_schema`, in the PostgreSQL suite.
