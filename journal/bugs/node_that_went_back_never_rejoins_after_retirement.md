# A node that went back a release could not join anew

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A node with a `stranded.db`, even an empty one, was upgraded and went back to the second release. Once it was retired, it fetched a snapshot every second and never answered.

**Cause.** This release adds a column to that file. The second release inserts five values with no names, and fails on six columns.

**Fix.** The column is there only while the file has writes.

**Still open** for a node that goes back with stranded writes. Upgrading it again ends the wait. A table of its own for the column would lose step when the second release deletes and adds rows.
`known_issue_a_node_that_goes_back_with_stranded_writes_cannot_join_anew` is expected to fail.

**Test.** `a_node_that_goes_back_with_no_stranded_write_left_can_join_anew` fails without the fix.
