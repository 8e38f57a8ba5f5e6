# A block that read `sqlite_schema` and then claimed always conflicted

**Found by** an independent test, run by a model, as a lead. It did not repeat at first, since our table had no `UNIQUE`.

**How it showed.** In SQLite's dialect, a `SERIALIZABLE` block read `sqlite_schema` or `pragma_index_list`, and wrote a linearizable table. Each try got `40001`.

**Cause.** The read ran again where the claim is checked. Only that copy marks its indexes as unique, so the result always differed.

**Fix.** Such a read counts as one of PostgreSQL's catalog does: the commit needs the schema's version to be the same.

**Cost.** Any schema change now conflicts with it, even one of another table.

**Still open.** A query that joins `sqlite_schema` to a table, or reads it through a view, must still run again. Read it in a statement of its own.

**Tests.** `a_block_that_reads_sqlites_schema_and_claims_conflicts_only_with_a_schema_change`, and `known_issue_that_a_block_which_joins_sqlites_schema_…` for the rest.
