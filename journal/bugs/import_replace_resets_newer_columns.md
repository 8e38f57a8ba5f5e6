# import --replace reset the columns that the file lacked

**Found by** an independent test that followed other tests' leads, run by a model.

**How it showed.** A column that was added after the backup went back to its default on every row.

**Cause.** `--replace` sent SQLite's `REPLACE`, which writes the whole row.

**Fix.** It sends an upsert of the file's columns.

**Tests.** `moving_data::import_brings_back_a_backups_rows_as_they_were_and_leaves_newer_columns`, in the node suite.
