# A dump for SQLite did not load, or loaded other values

**Found by** an independent test, run by a model.

**How it showed.** `dump` exited with 0. SQLite 3.40 then failed on JSON5 or binary JSON under a generated column or an index, computed other digits for a real, and dropped carriage returns from strings in the schema. A random corpus later showed that `import` refused a dump with -0.0 in a boolean column.

**Cause.** The loader computes generated columns and indexes by itself, and the dump took for granted that it would agree with the node.

**Fix.** The dump tries each expression on the rows, with the guards that protect older readers of `data.db`. If another version might differ, the column becomes an ordinary one with the node's values, or the index is left empty. The original text stays in a comment, from which `import` takes it back. Strings with line endings are spelt in hex.

**Cost.** One more scan of a table for each such expression, and one for -0.0.

**What remains.** SQLite 3.40 cannot store -0.0 in a column of numbers, and its shell drops a carriage return before a line feed in a name. Each gets a note. A SQLite that was built so that `LIKE` matches no blob answers such an expression in its own way.

**Test.** `an_older_sqlite_loads_the_nodes_values_and_meshrow_gets_the_expressions_back` and `a_boolean_that_is_a_negative_zero_comes_back`.
