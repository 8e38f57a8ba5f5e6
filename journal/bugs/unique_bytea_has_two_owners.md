# A unique BYTEA value could have two owners

**Found by** an independent test, run by a model.

**How it showed.** The PostgreSQL port claimed `'abc'`, and HTTP then claimed the string `"abc"`. Both won, and the port showed `\x616263` twice.

**Cause.** A `BYTEA` column stores text as it is, and SQLite tells text from a blob. The port sends both as bytes.

**Fix.** The leader refuses anything but a blob for a `BYTEA` column in a linearizable table's key or `UNIQUE`. A `CHECK` was the other choice, but would have covered only new tables.

That left a column that is declared `BLOB`, and text that a `BYTEA` already had. Refusing text in a `BLOB` would break programs of 0.6.0. So the leader also looks, for each row whose key or `UNIQUE` it has written, for another that has the same bytes in the other form. That is a violation of the constraint, which `ON CONFLICT` does not catch.

**Cost.** One indexed query for each such row and constraint.

**What remains.** Two owners that an earlier release has admitted stay. An index that also has an expression [compares as SQLite does](../unique-keys.md#types-with-several-spellings).

**Tests.** `a_unique_bytea_column_refuses_text_so_that_no_bytes_have_two_owners` and `a_unique_blob_column_takes_text_but_not_beside_the_same_bytes`.
