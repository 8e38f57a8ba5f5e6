# exec dropped statements from a file with CR line ends

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A file had a `DELETE`, a `--` comment and an `INSERT`. Only the `DELETE` ran, and the command succeeded.

**Cause.** SQLite ends a comment only at a line feed. `schema apply` allowed for that, but only in a file with no line feed at all.

**Fix.** `exec`, `query`, `watch` and `schema apply` take a lone carriage return outside quotes for a line feed. SQL that a program sends over HTTP is still read as SQLite reads it.

**Tests.** `a_lone_carriage_return_ends_a_comment_and_stays_in_a_string` in the CLI suite, and `files::how_a_file_is_saved_makes_no_difference` in the schema suite.
