# A unique BYTEA value could have two owners

**Found by** an independent test, run by a model.

**How it showed.** The PostgreSQL port claimed `'abc'`, and HTTP then claimed the string `"abc"`. Both won, and the port showed `\x616263` twice.

**Cause.** A `BYTEA` column stores text as it is, and SQLite tells text from a blob. The port sends both as bytes.

**Fix.** The leader refuses anything but a blob for a `BYTEA` column in a linearizable table's key or `UNIQUE`. A `CHECK` was the other choice, but would have covered only new tables.

**What remains.** Text that such a column already has stays, and its bytes can be claimed again. A column that is declared `BLOB` holds any value, as in SQLite, so the port can still show its text and its blob alike. `known_issue_that_a_unique_blob_column_takes_text_beside_the_same_bytes` shows that.

**Test.** `a_unique_bytea_column_refuses_text_so_that_no_bytes_have_two_owners`.
