# An import took `COPY`'s empty text for NULL

**Found by** the study of [files with two readings](../two-readings.md). The manual then called it a limit.

**How it showed.** A file in `COPY`'s text format with no backslash was read as CSV.

**Cause.** Only a backslash counted as a sign of that format.

**Fix.** A file with tabs and an empty field needs `--written-by`, unless an empty field in a column that holds no text shows that `COPY` did not write it. With another delimiter the file is still read as CSV, or most CSV files would be refused.

**Test.** `commands::imports::an_empty_field_between_tabs_is_not_guessed_to_be_null`.
