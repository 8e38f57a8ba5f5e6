# A schema file was refused for good after a rename beside UNIQUE

**Found by** an independent test, run by a model.

**How it showed.** After the rename of a `UNIQUE` column or of its table, `schema apply` wanted to drop the index and create it again, which is not allowed.

**Cause.** The index keeps its first name, and the diff matched indexes by name.

**Fix.** An unnamed `UNIQUE` of the file matches by its definition. A new table that takes a renamed one's name failed as well, on the index's name. That is now numbered and cut short as PostgreSQL's is.

**Test.** `a_schema_file_follows_a_rename_of_a_unique_column_or_its_table` in `crates/schema/tests/schema/unique.rs`.
