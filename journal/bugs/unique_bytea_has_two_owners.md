# A unique BYTEA value could have two owners

**Found by** an independent test, run by a model.

**How it showed.** The PostgreSQL port claimed `'abc'`, and HTTP then claimed the string `"abc"`. Both won, and the port showed `\x616263` twice.

**Cause.** A `BYTEA` column stores text as it is, and SQLite tells text from a blob. The port sends both as bytes.

**A fix that was undone.** The leader refused anything but a blob for such a column. That left out a column that is declared `BLOB`, and text that a `BYTEA` already had. And an independent test, run by a model, found that a backup with such text no longer imported.

**Fix.** For each row whose key or `UNIQUE` it has written, the leader looks for another that has the same bytes as another type. That is a violation of the constraint, which `ON CONFLICT` does not catch. A `CHECK` was the other choice, but would have covered only new tables.

A later test, run by a model, found two gaps. An update has no cell for a generated column, so the leader did not look. And it skipped any index with an expression. It now looks whenever a column changes that the index reads, also through generated ones, and computes each expression for both rows.

**Cost.** One indexed query for each such row and constraint.

**What remains.** Two owners that an earlier release has admitted stay, and a backup that has both can be restored. [An import refuses it](import_lacks_the_leaders_unique_rules.md) before it writes.

**Tests.** `no_bytes_of_a_unique_bytea_column_have_two_owners`, `a_unique_blob_column_takes_text_but_not_beside_the_same_bytes`, `bytes_have_one_owner_in_a_generated_column_and_beside_an_expression` and `twins_are_found_through_the_index_whatever_its_terms`.
