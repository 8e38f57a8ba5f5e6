# A `stranded.db` of 0 bytes passed for sound

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The file was cut to nothing. The node listed no stranded writes, gave no warning, and stopped with 0.

**Cause.** SQLite takes an empty file for a new database.

**Fix.** Such a file counts as damaged. A new one gets its name only once it has its tables, so that a crash or a full disk leaves no empty one.

**Test.** `a_file_of_stranded_writes_that_was_cut_to_nothing_counts_as_damaged` fails without the fix.
