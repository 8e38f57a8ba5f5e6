# The log held a constant of a schema change

**Found by** an independent test of 0.4.0, run by a model.

**How it showed.** `ADD COLUMN password TEXT DEFAULT "hunter2"` went into the log's record in full.

**Cause.** The record masked tokens that the lexer calls constants. SQLite also takes a quoted name or a bare word for a string, and the line is written before the statement is judged, so refused statements leaked too.

**Fix.** The record keeps only the words that say what changes: the verb, the names and the columns' types. Each default, check, query or other expression becomes one `?`. The log's warning about a row that cannot be computed also quoted that row's key, and now points to status.

**Considered.** Masking just the word after `DEFAULT`. That misses `CHECK (c <> "secret")` and `DEFAULT se-cret`.

**Cost.** The record no longer shows a view's query or an index's columns.

**Tests.** `the_log_holds_no_constant_however_it_is_quoted` in `crates/meshrow/tests/node/reloading.rs`, which fails on 0.4.0, and the unit test in `crates/node/src/record.rs`.
