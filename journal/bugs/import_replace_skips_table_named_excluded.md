# `import --replace` overwrote nothing in a table named `excluded`

**Found by** an independent test, run by a model.

**How it showed.** It counted the rows and exited with 0.

**Cause.** In `SET c = excluded.c`, SQLite took the name for the table.

**Fix.** Such a table gets an alias.

**Test.** `an_imported_script_overwrites_a_table_named_excluded`.
