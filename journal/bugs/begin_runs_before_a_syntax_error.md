# `BEGIN` ran though a later statement of its query string was misspelt

**Found by** an independent test of the PostgreSQL port and its clients, run by a model.

**How it showed.** After `BEGIN; selec 1` the session was in a failed transaction. PostgreSQL parses the whole string first, and stays idle. `ROLLBACK` and `SAVEPOINT` ran in the same way.

**Cause.** Only the statements after a `COMMIT` were parsed ahead.

**Fix.** Each statement's first word is checked before any runs. Other syntax errors before a `COMMIT` are still found in their turn, and fail the transaction.

**Failed attempt.** Parsing all statements ahead also refused some that are valid, such as `DROP INDEX CONCURRENTLY`, since the parser cannot tell those from mistakes. The session would then be idle where PostgreSQL's has failed, and later writes would commit.

**Test.** `crates/meshrow/tests/postgres/scripts/strings.txt`.
