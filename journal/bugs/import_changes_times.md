# import changed times and keys, and merged rows

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A `TIMESTAMP` lost its zone, a `DATE` its time, and two keys an hour apart became one row. The command reported success.

**Cause.** The node read the file's values as a client's input, and nothing compared them with what was stored.

**Fix.** `import` reads a table once before it writes anything, if the fleet's columns convert values or its key is another. It reports a change of spelling,
needs `--convert` for a change of meaning, and refuses rows that would merge. That costs a second read of such tables, and a temporary file of their keys.

**Tests.** `moving_data::import_changes_no_value_in_silence_and_merges_no_rows`, in the node suite.
