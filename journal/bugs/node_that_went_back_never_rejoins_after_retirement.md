# A node that went back a release could not join anew

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A node with a `stranded.db`, even an empty one, was upgraded and went back to the second release. Once it was retired, it fetched a snapshot every second and never answered.

**Cause.** The third release added a column to that file. The second release inserts five values with no names, and fails on six columns.

**Fix.** The third release had the column only while the file had writes, which left the fault for a node that went back with some. Bases now have tables of their own, keyed by stamp and by checksum.
Row ids would lose step when an earlier release deletes and adds rows. A second file would not commit together with the first.

**Cost.** A node that goes back to the third release finds no bases, and treats its stranded writes as the second release's.

**Tests.** `a_node_that_goes_back_with_stranded_writes_can_join_anew` and `stranded::writes_that_the_third_release_stranded_still_follow_renames`.
