# `import --replace` overwrote a row that only shared a unique value

**Found by** [an independent test](../independent-checks.md) of import beside linearizable tables.

**How it showed.** The file had a row whose `UNIQUE` value the table held under another key. The import reported success. It left that row out, and wrote its values over the other row.

**Cause.** `--replace` sends `ON CONFLICT DO UPDATE` with no target. That meant the key while a key was the only constraint that could conflict.

**Fix.** For a linearizable table it names the key. Another conflict then stops the import with an error.

**What remains.** Two rows that have swapped their unique values since a backup cannot be imported over. Delete them first.

**Test.** `linearizable::an_import_replaces_no_row_that_only_shares_a_unique_value`.
