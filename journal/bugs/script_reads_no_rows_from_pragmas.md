# An imported script got no rows from `pragma_table_info`

**Found by** an independent test, run by a model.

**How it showed.** Rows that `sqlite3` would insert were left out, with exit status 0.

**Cause.** The script's connection ignored every pragma that was not listed, and SQLite runs a `pragma_*` function as that pragma.

**Fix.** Pragmas without a value, and those that read the schema, now run.

**Test.** `importing_text::a_script_reads_its_schema_through_pragmas`, in the node suite.
