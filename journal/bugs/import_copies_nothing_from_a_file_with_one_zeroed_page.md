# `import` copied nothing from a file with one zeroed page

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** SQLite could read 19,835 of a table's 20,000 rows. `import` copied no row of any table, and named none.

**Cause.** Counting, checking and copying each failed at the damage, and ended the whole import.

**Fix.** Each takes the damage for the end of that table. The copying reports it, and goes on to the next.

**Limits.** Rows after the damage are left out, even if their pages are sound.

**Test.** `import_copies_the_rows_before_a_zeroed_page_and_the_other_tables` fails without the fix.
