# A snapshot's displaced rows went to the table that had taken their name

**Found by** an independent test, run by a model.

**How it showed.** A node refused a table, and was down while the fleet renamed that and created another under its name. It caught up by a snapshot, and [kept its own rows](snapshot_replaces_disputed_rows.md). Importing that file overwrote rows of the new table. After two columns had swapped names, their values were crossed.

**Cause.** The file had the names from before the snapshot, which no node had any more.

**Fix.** It has the snapshot's names, matched by the table's and the columns' ids. It leaves out a column that has been dropped.

**Limit.** It is SQL, so it does not follow a rename that comes after it was written.

**Test.** `rows_that_a_snapshot_displaces_follow_the_renames_that_it_brings`.
