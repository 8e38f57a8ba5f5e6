# An undo gave restored rows a later default, or could not restore them

**Found by** an independent test, run by a model.

**How it showed.** After a `DELETE`, a column was added and its default then changed. The restored row got the new default, unlike its twin. After `DROP DEFAULT`, the undo failed on `NOT NULL`.

**Cause.** The undo inserted only the columns that had old values, and SQLite filled the rest by today's schema.

**Fix.** Each whole row that an undo judges first gets the first default of every column that it lacks, as a late insert does. That holds for the old row, the inserted one and a rival's.

**Test.** `a_restored_row_gets_the_defaults_that_its_twin_got_from_later_columns`.
