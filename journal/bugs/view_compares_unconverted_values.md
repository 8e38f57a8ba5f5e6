# A view gave other rows than its own SELECT

**Found by** an independent test of the SQL interface, run by a model.

**How it showed.** A view `WHERE active = 'true'` was empty. Checks, generated columns and partial indexes had the same fault.

**Cause.** DDL did not pass through the converter.

**Fix.** New DDL goes through [the same reader](typed_comparison_not_converted.md), and its constants are stored converted. Any SQLite must be able to run
the schema, so what would need the node's functions is refused, with the function to write. A view is converted again when its tables are made or
replaced after it. A schema file matches the live schema either as it is written or as it would be converted. So an old view stays until its file is corrected.

**Tests.** `converted::constants_in_ddl_…`, `converted::ddl_that_only_…`, `converted::a_view_follows_…` and `spellings::a_view_gives_…`, in the schema suite.
