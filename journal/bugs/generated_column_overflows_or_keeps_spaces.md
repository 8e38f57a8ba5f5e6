# A generated column overflows into a float

**Found by** an independent test of the clients and connectors, run by a model.

**How it shows.** On the PostgreSQL port, a generated `BIGINT` such as `n * 4096` stores a float when it overflows, where PostgreSQL refuses the row. A `coalesce` of a `CHAR` keeps
spaces that PostgreSQL drops, and `nullif(m, 0.5) / 2` is cut to an integer.

**Cause.** That of [other generated values](defaults_skip_the_columns_type.md). It is open, and we did not try a fix.

**Test.** `known_issues::known_issue_that_a_generated_integer_overflows_into_a_float`, in the PostgreSQL suite, is expected to fail.
