# `array_agg(DISTINCT …)` ignored a column's collation

**Found by** an independent test, run by a model.

**How it showed.** On a `NOCASE` column it gave three values, where `count(DISTINCT n)` gave 2.

**Cause.** The translation wrapped the column in a function, whose result has no collation. So did those of `json_agg` and `jsonb_agg`.

**Fix.** With `DISTINCT`, all three collect a column of text as it is, and convert the list afterwards.

**Tests.** `exact::every_aggregate_finds_distinct_values_by_the_columns_collation`, in the PostgreSQL suite.
