# import --replace doubled rows whose key is a random default

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The file's table had no key, and the fleet's had a random one. After a killed import, `--replace` stored every row of the first try again.

**Cause.** `--replace` finds rows by their key, and this key is new at each insert.

**Fix.** `import` refuses a table that has rows if the file lacks a part of its key whose default calls a function or reads the clock. The error names the ways to go on.

**Cost.** Such a table can no longer be filled from several files in turn, unless the files have its key.

**Tests.** `moving_data::import_fills_a_table_that_was_made_for_it_whole_and_once_or_writes_nothing`, in the node suite.
