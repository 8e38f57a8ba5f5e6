# Displaced rows cannot always be written back

**Found by** an independent test, run by a model.

**How it shows.** After a wrong `choose`, `exec --file displaced-*.sql` was refused and wrote nothing. It took a blob of 5 MB, or a linearizable table with over 1 MiB of such rows, or one with two swapped `UNIQUE` values.

**Cause.** `audit/displaced.rs` writes values as literals, and each row's `DELETE` just before its own `INSERT`. `exec` sends the file as one transaction.

**This is open.** No fix has been tried. The file could be one that `import` reads, since that already sends large rows in parts.

**Test.** `known_issue_that_displaced_rows_which_are_large_many_or_swapped_cannot_be_written_back` shows all three.
