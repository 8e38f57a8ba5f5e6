# `schema apply` dropped a generated column's constraints unasked

**Found by** an independent test, run by a model.

**How it showed.** A file without a generated column's `NOT NULL` and `CHECK` was applied with no flag, and they could not be put back.

**Cause.** No drop of a generated column counted as destructive, since it discards no stored value.

**Fix.** It is harmless only if the column is created again and loses no constraint.

**Cost.** Removing a generated column from a file now needs `--allow-destructive`, as the manual says of any column.

**Test.** `files::losing_a_generated_column_or_its_constraint_is_flagged`, in the schema suite.
