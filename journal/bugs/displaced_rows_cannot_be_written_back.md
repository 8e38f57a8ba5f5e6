# Displaced rows could not always be written back

**Found by** an independent test, run by a model.

**How it showed.** After a wrong `choose`, `exec --file displaced-*.sql` was refused and wrote nothing. It took a blob of 5 MB, or a linearizable table with over 1 MiB of such rows, or one with two swapped `UNIQUE` values.

**Cause.** The file has values as literals, and each row's `DELETE` just before its own `INSERT`. `exec` sends it as one transaction.

**Fix.** `meshrow import` reads that file. It already sends long values as parameters, and many or wide rows in parts. It first tries the rows beside those of the fleet that will stay, so a conflict changes nothing. Then it deletes the rows that were not there, and those whose unique values differ. The file is as it was, so those of 0.6.0 work too.

**Options that lost.** The node could write several files, but it appends as it goes, and a delete in the last may have to precede an insert in the first. An `UPDATE` of only the cells that differ fails when the long value is the damaged one. `INSERT OR REPLACE` would delete a third row that has claimed the value since.

**Cost.** The import is several transactions. A client can claim a unique value between its delete and its insert. The import then stops and says so, and the file still has the row.

**Tests.** `displaced_rows_that_are_large_many_or_swapped_are_written_back_by_an_import` and `an_import_of_displaced_rows_deletes_nothing_if_another_row_has_claimed_one_of_their_values`.
