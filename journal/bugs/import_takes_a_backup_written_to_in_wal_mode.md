# `import` took a backup that was written to in WAL mode

**Found by** an independent test of the operator's tools, run by a model.

It asked for no `--ignore-checksum`, though `restore` refused the file. [The account](import_takes_changed_backup_without_flag.md) has the cause, the fix and the test.
