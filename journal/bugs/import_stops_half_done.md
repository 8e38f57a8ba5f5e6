# `import` stopped half done

**Found by** an independent test, run by a model.

**How it showed.** It wrote some tables, and then failed on one that is a view in the fleet, on a missing `NOT NULL DEFAULT NULL` column, or on a value of over 64 MiB.

**Cause.** The checks before the first write missed these.

**Fix.** They now find all three, and values past a wide table's lower limit.

**Cost.** Every table is now read once before the first write. Tables with nothing to convert used to skip that.

**What remains.** A node with a small memory budget can refuse a shorter row, as can any node a row within a few bytes of the limit. The import then stops with that error, and goes on with `--replace`.

**Test.** `an_imported_script_writes_nothing_if_a_later_table_cannot_take_its_rows`, and `an_import_writes_nothing_if_a_later_row_is_too_long`, whose first case failed as a known issue.
