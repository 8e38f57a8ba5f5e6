# A unique BYTEA value can have two owners

**Found by** an independent test, run by a model.

**How it shows.** The PostgreSQL port claimed `'abc'`, and HTTP then claimed the string `"abc"`. Both won, and the port showed `\x616263` twice.

**Cause.** A `BYTEA` column stores text as it is, and SQLite tells text from a blob. The port sends both as bytes.

**This is open.** No fix has been tried. Such a column should store text as a blob, or refuse it.

**Test.** `known_issue_that_a_unique_bytea_column_takes_text_beside_the_same_bytes`.
