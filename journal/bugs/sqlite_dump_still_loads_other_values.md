# Debian's SQLite loaded a dump with other values of `LIKE` and `round`

**Found by** an independent test, run by a model.

**How it showed.** Generated columns differed for `LIKE` or `GLOB` on a blob, and for `round(0.49999999999999994)`.

**Cause.** Both were taken to be alike in every SQLite. Debian builds it so that no blob matches, and older versions round by adding a half.

**Fix.** The dump looks for such values, and then gives the column the node's values. The guards of views and of virtual columns in a node's own file are part of the fleet's format, and still lack these two tests. `dump_cases::known_issue_that_a_view_has_no_guard_for_a_match_of_a_blob_or_for_rounding` shows that.

**Test.** `dump_cases::another_sqlite_loads_the_nodes_match_of_a_blob_and_its_rounding`, in the postgres suite.
