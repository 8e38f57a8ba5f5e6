# A table of 0.1.0 could not be read after the upgrade

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** With `DEFAULT (last_insert_rowid())` on a column, every read of it and every update was refused.

**Cause.** The authorizer refused the function, which SQLite [reports for every read of the column](documented_defaults_refused.md).

**Fix.** A statement is refused at once only if its own text calls such a function. Otherwise the function fails when a default or an old view calls it.

**Tests.** `sandbox::an_old_default_that_tells_of_the_node_fails_only_when_it_is_needed`, in the store suite.
