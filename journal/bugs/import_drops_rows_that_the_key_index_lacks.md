# `import` left out the rows that the key's index lacked

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** One page of a file's index was stale. `import` copied 2,000 of 2,003 rows, and exited with 0.

**Cause.** It both counts and reads through that index, and heeded only those findings of SQLite's check that are about pages.

**Fix.** It also heeds an index with the wrong number of entries, wherever that comes among the findings. It names the table, and exits with 1. `REINDEX` on a copy of the file brings the rows back.

**Test.** `import_fails_if_the_keys_index_lacks_rows` fails without the fix.
