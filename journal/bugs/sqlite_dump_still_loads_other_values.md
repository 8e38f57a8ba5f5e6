# Debian's SQLite loaded a dump with other values of `LIKE` and `round`

**Found by** an independent test, run by a model.

**How it showed.** Generated columns differed for `LIKE` or `GLOB` on a blob, and for `round(0.49999999999999994)`.

**Cause.** Both were taken to be alike in every SQLite. Debian builds it so that no blob matches, and older versions round by adding a half.

**Fix.** The dump looks for such values, and then gives the column the node's values. Views in a dump get guards that fail on those values. So do views and virtual columns in a node's own file, once the fleet has format 5. A match's guard tests how the reader's SQLite was built, and not its version. It stands beside the match, so that an index still serves.

**Cost.** Where such a guard has no room, an older SQLite can no longer read the view or the column at all. One case is a virtual column with `LIKE` that lies on two further layers of virtual columns.

**Tests.** In the postgres suite, `dump_cases::another_sqlite_loads_the_nodes_match_of_a_blob_and_its_rounding` and `dump_cases::a_view_has_guards_for_a_match_of_a_blob_and_for_rounding`. The last two of `guards`, in the schema suite.
