# What an error had shown was not checked

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** A serializable transaction learnt from a failed cast that a value was no number, rolled back to a savepoint, and committed after another had made it one.

**Cause.** Only a write's broken constraint was remembered.

**Fix.** Any error of SQL in a read or a write is remembered, and must come again at the commit. A read may fail only because its rows do not fit the client's types, so a failed one runs once more without sending them.

**Test.** `what_an_error_showed_in_a_savepoint_is_checked` in `crates/meshrow/tests/postgres/shortcuts.rs`.
