# Version 0.4.0 did not see the history file of a large undo

**Found by** an independent test, run by a model.

**How it showed.** After a downgrade, `history purge` left the values of a large undo on disk. After the next upgrade, that file replaced one with newer history.

**Cause.** The [file of an unfinished undo](undo_too_large_for_history_keeps_edits_overwritten.md) had a new kind of name. Version 0.4.0 passed over it, and used its number again.

**Fix.** The file is named like any other. At a start, its only record shows that it is that of an unfinished undo.

**Cost and limits.** A start reads the first bytes of each history file. Version 0.4.0 counts the file against `--history-mb`, so it drops the oldest history if that is exceeded.

**Tests.** `a_large_undo_has_a_name_that_the_fourth_release_knows_and_stays_apart_after_a_restart`.
