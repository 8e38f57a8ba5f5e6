# `init` and `restore` each sent the operator to the other

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** With an emptied `data.db` beside a sound log, `init --from-existing` said to restore a backup, and `restore` said that
the directory was in use.

**Cause.** `restore` took a directory for damaged only if `data.db` failed to open. An empty file opens as a blank database.

**Fix.** A file that is missing or blank beside a log counts as lost. `restore` also checks the backup before it moves anything, and refuses
another program's `data.db`.

**Test.** `restores::a_backup_and_the_log_replace_a_file_that_was_emptied_or_removed`. It fails on the release before.
