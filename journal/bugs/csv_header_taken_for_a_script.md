# CSV whose first column is `begin` or `set` was taken for a script

**Found by** an independent reading of the code, by a model.

**How it showed.** On standard input, or without its extension, such a file failed with an error about SQL.

**Cause.** The first word alone decided whether a file was a script.

**Fix.** A file whose first line names only columns of the table to fill is CSV.

**Test.** `importing_text::a_header_that_begins_like_sql_is_still_a_header`, in the node suite.
