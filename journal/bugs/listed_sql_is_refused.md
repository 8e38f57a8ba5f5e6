# SQL that the manual lists was refused

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** `array_agg(DISTINCT …)`, `string_agg(DISTINCT …)`, and columns of `TIMESTAMP(3) WITH TIME ZONE` or `text array` got `0A000`.

**Cause.** With `DISTINCT`, SQLite's aggregates take one argument and do not sort. Its type names end at their size, and it has no word `ARRAY`.

**Fix.** The distinct values are sorted and gathered in a list, which is then joined. A type is given its usual spelling first. A pass over the manual's lists also added `json_agg(DISTINCT …)`, `substring(… FOR …)`, `ROW(…)` and `current_timestamp(3)`.

The other way round, the port answered some statements that PostgreSQL rejects: `FOR UPDATE` beside an aggregate, `!=-`, and a keyword in quotes as a function or a type. These now fail. A duplicate key's error names its table and its constraint.

**Still refused.** `trunc` with places, `date_trunc` with a zone, a third argument of `array_position` or `array_to_string`, `BETWEEN SYMMETRIC`, a row in `GROUP BY` or before `IS NULL`, and a column's type in quotes or with `pg_catalog`.

**Tests.** `scripts::listed` and `commits::a_duplicate_key_names_its_table_and_its_constraint`, in the PostgreSQL suite.
