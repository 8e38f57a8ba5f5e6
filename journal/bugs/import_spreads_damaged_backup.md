# import spread a backup that failed its checksum

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** One flipped bit in a backup overwrote a sound row on every node.

**Cause.** `import` opened a backup like any SQLite file.

**Fix.** A file that ends in more than whole pages must match its checksum, unless `--ignore-checksum` is given. A node's `data.db` or a copy made by `VACUUM INTO` has none, and is taken as before.

**Tests.** `moving_data::import_brings_back_a_backups_rows_as_they_were_and_leaves_newer_columns`, in the node suite.
