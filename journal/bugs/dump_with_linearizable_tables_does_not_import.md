# A fleet's own dump did not import

**Found by** an independent test, run by a model, on real processes.

**How it showed.** It failed if a linearizable row had grown past 1 MiB, or if a view read `meshrow_locks`.

**Cause.** Each row was sent in one write. The locks' table was left out, and not only its rows.

**Fix.** Such a row is inserted without its longest values, which follow in a write each. The trial tries that first form too, and if a constraint refuses it, nothing is written. The locks' table is created, empty, if a view names it.

**Test.** `commands::imports::a_fleets_own_file_imports_with_rows_past_the_limit_of_a_write_and_a_view_of_the_locks`.

**Checks on long values.** The first form had `{}` for a `NOT NULL` value, which a `CHECK` such as `length(a) > 2` refused. It then gets as much of the value's start as fits. `a_wide_row_imports_though_its_checks_want_long_values` shows it.

**Still open.** A `CHECK` may refuse both forms, as one on a value's end does. Some short form once passed it, but the file does not say which. A value within about 1 KB of 1 MiB is refused too, since its statement would be too long. Sending it in two parts has not been tried. Neither import writes anything, and `known_issue_a_backup_is_refused_for_a_wide_row_whose_end_is_checked_…` shows both.
