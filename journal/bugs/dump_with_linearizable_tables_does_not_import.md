# A fleet's own dump did not import

**Found by** an independent test, run by a model, on real processes.

**How it showed.** It failed if a linearizable row had grown past 1 MiB, or if a view read `meshrow_locks`.

**Cause.** Each row was sent in one write. The locks' table was left out, and not only its rows.

**Fix.** Such a row is inserted without its longest values, which follow in a write each. The trial tries that first form too, and if a constraint refuses it, nothing is written. The locks' table is created, empty, if a view names it.

**Test.** `commands::imports::a_fleets_own_file_imports_with_rows_past_the_limit_of_a_write_and_a_view_of_the_locks`.
