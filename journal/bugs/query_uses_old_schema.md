# Pooled readers answered from an old schema

Found by an independent test of the SQL interface, run by a model.

**How it showed.** After a migration was acknowledged, some queries still got a replaced view's rows, an empty `PRAGMA index_list`, or
"column not present in both tables", even with the migration's token.

**Cause.** SQLite looks for a newer schema only if a statement, as it compiles under the old one, reads a table, or fails with certain errors.
Nothing else told a pooled connection of a migration. An earlier fix had covered one such error, for `INDEXED BY`.

**Fix.** A reader first steps `PRAGMA schema_version`, and leaves that statement open so that the query runs on the same commit. If the number is new
to it, it reads the schema again and drops its compiled statements. The special case for `INDEXED BY` is gone.

**What was set aside.** Having the writer mark readers as stale. A mark and a snapshot are two moments, and a query can fall between them.

**Cost.** One more step of a prepared statement for each query, which opens the read that the query would have opened.

**Test.** `every_pooled_reader_answers_from_the_new_schema` in the node's suite.
