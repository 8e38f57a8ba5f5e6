# Errors and `schema show` printed stored terminal escapes

**Found by** an independent test that followed other tests' leads, run by a model.

**How it showed.** A stored value with escape sequences set the operator's window title and cleared the screen, once a query failed on it.

**Cause.** Only the cells of tables were escaped.

**Fix.** Errors, notes, plans and the schema go through `terminal.rs`. Standard error is always escaped. Standard output is escaped on a
terminal only, since a file of the schema must stay exact.

**Test.** `stored_escapes_reach_no_terminal_through_errors_or_the_schema` in the `cli` suite. It fails on the release before.
