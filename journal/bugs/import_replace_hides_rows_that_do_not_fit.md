# import --replace dropped rows that did not fit

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** After a failure the advice was to go on with `--replace`. That merged rows with NULL or equal keys, put defaults for NULLs, and reported every row as imported.

**Cause.** SQLite's `REPLACE` does all that, and the count was the file's.

**Fix.** [The check before the first write](import_changes_times.md) also refuses NULL where a column takes none, and rows that the fleet's key would not tell apart.

**Tests.** `moving_data::import_changes_no_value_in_silence_and_merges_no_rows`, in the node suite.
