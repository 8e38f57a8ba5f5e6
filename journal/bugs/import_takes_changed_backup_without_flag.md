# `import` took a changed backup without its flag

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** SQLite wrote to a backup, and a value in it was then damaged. `import --replace` put that value over the good one.

**Cause.** A write cuts the checksum off, and `import` took any file of whole pages for one that never had any.

**Fix.** A Meshrow file with no WAL mode in its header needs its checksum, unless it is a fresh copy by `VACUUM INTO`. A node's own file has that mode, so the rescue needs no flag.

**Not chosen.** A mark in new backups would miss those of the previous release.

**Cost.** A copy by `VACUUM INTO` that was written to afterwards needs the flag too.

**A second fix.** A backup that someone had switched to WAL mode passed for a node's own file, once a checkpoint had cut its checksum off. Only a file that is named `data.db` passes now,
so a renamed copy of a node's file needs the flag. Rows in a `-wal` beside the file were suspected of being left out, and are not.

**A third fix.** A backup that was both switched and named `data.db` still passed. The file must now lie beside a node's `identity`. `import_refuses_a_changed_backup_that_has_the_name_and_the_mode_of_a_nodes_file` shows it.

**Test.** `import_brings_back_a_backups_rows_as_they_were_and_leaves_newer_columns` fails without either fix.
