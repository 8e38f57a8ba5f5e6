# `import` stopped half done

**Found by** an independent test, run by a model.

**How it showed.** It wrote some tables, and then failed on one that is a view in the fleet, on a missing `NOT NULL DEFAULT NULL` column, or on a value of over 64 MiB.

**Cause.** The checks before the first write missed these.

**Fix.** They now find the first two. A value that is too long still stops an import halfway, with an error.

**Test.** `an_imported_script_writes_nothing_if_a_later_table_cannot_take_its_rows`, and `known_issue_that_a_value_of_over_64_mib_stops_an_import_halfway` for what is open.
