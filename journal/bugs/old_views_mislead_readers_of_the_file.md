# An earlier release's views and virtual columns misled programs that read the file

**Found by** reading.

**How it showed.** Until the user created them again, those of 0.3.0 gave [other values in an older SQLite](old_reader_computes_other_values.md), and [missed fresh rows](sweep_deletes_later_http_row.md).

**Cause.** Both fixes applied only to what was created afterwards.

**Fix.** Once the fleet has format 5, a voter proposes a schema change that gives them today's guards and clocks. It is an ordinary decree, so all nodes get the same text at the same point. It touches no row. A schema that needs none gets none.

**Cost.** A program with an older SQLite now gets an error where it could have got a wrong value, as it does from a new view. The schema's version rises by one.

**Tests.** `stored_sql::an_upgrade_mends_views_and_virtual_columns_for_programs_that_read_the_file` upgrades a real fleet. `guards::one_renewal_mends_an_old_schema_and_a_new_schema_needs_none` is in the schema suite.
