# A commit stored other defaults than its client had read

**Found by** an independent test, run by a model. 0.4.0 has the bug too.

**How it showed.** A PostgreSQL transaction inserted a row, and read back its random token. Another client then changed a default, or dropped another column with a random default. `COMMIT` succeeded, and stored another token.

**Cause.** The commit runs the insert again on the newest schema, if all that the statement names still means the same. An insert also uses the defaults of the columns that it does not name. And its random values come from one stream, so one draw fewer shifts the others.

**Fix.** `Schema::fit` also compares the defaults of an insert's table. A changed one is a conflict, and so is a column that comes or goes with a default that calls a function.

**Cost.** Such a transaction gets `40001`, even if it has not read its row.

**Test.** `an_insert_fits_only_while_the_columns_that_it_leaves_out_get_the_same_values` in `crates/sql/src/sql/schema.rs`, which fails without the fix.
