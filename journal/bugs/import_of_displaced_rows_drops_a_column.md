# An import of displaced rows emptied a column that was added since

**Found by** an independent test, run by a model, of [the fix that imports those rows](displaced_rows_cannot_be_written_back.md).

**How it showed.** A column was added and filled after `meshrow choose`. The import left it empty in each row whose unique value differed, and reported success. Any other script whose name began with `displaced-` was refused.

**Cause.** The import deletes such rows to make room for swapped values, and inserts only the file's columns. And it knew the file by its name alone.

**Fix.** If the table has a column that the file lacks, its rows are overwritten in place. The trial then refuses a swap before anything is written. The file must also begin with a `DELETE`, which no other script that can be imported does.

**Cost.** To write back swapped values after a column was added, first change one of them by hand.

**Tests.** `an_import_of_displaced_rows_keeps_a_column_that_was_added_since` and `any_other_script_that_is_named_like_displaced_rows_is_imported_as_a_script`.
