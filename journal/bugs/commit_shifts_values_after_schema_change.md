# A schema change during a transaction or a COPY stored values in the wrong columns

Found by an independent test of the PostgreSQL port, run by a model.

**How it showed.** Between an `INSERT` with no list of columns and its `COMMIT`, another client dropped one column and added another. The commit
succeeded, with each value one column off. An update landed in a new column that had taken its column's name. A listed `timestamp` that became a
`timestamptz` was hours off.

**Cause.** The commit ran each statement's translation again, on whatever schema there was by then, and compared only keys and results.

**Fix.** A translation carries the schema that it was made for. The writer, a rehearsal or a reader runs it on another schema only if each
table, view and column that it names is still the same one, and if the columns are in the same places where it goes by place. Otherwise the session translates
the statement again, if its client has not seen its result. If it has, the transaction gets `40001`. Tables and columns that the transaction makes itself are compared by name,
since they get their ids only at the commit.

**What was set aside.** Failing on any change of a named table, which would abort a transaction for a column that it never uses, and a `COPY` for a
rename. Hashing column ids into each step's result, which misses statements that run only at the commit.

**Cost.** A `COPY` whose columns move while it is sent fails with `40001`, where PostgreSQL would make the migration wait.

**Tests.** `a_commit_fails_exactly_if_a_schema_change_gave_its_statements_another_meaning`, `a_copy_stores_nothing_if_its_columns_move_while_it_is_sent` and
`a_portal_is_translated_again_if_the_schema_changes_before_it_runs` in the PostgreSQL suite.
