# An earlier statement's error hit a later one

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** A transaction inserted key 1, and another client then committed the same key. The transaction's insert of key 2 got `23505`, so a loader took 2 for a duplicate, and committed without it. A `SELECT` or the `COMMIT` could get `23505` or `23514` too, which a retry loop for `40001` does not catch.

**Cause.** A transaction's statements run again when its view is rebuilt, and at the commit. If one then failed, its error was passed on as that of whichever statement was running. Three places did so: a statement that runs again, a slow one whose kept effects are made again, and a read that is checked on a newer snapshot, as with a division by what has become zero. DDL is planned again at the commit too, where a name that another client had since taken gave `42P07`.

**Fix.** All three ask `Seen::on_rerun`. It gives a conflict for whatever the rows have caused: a constraint, a function's error, a value that is too long, or any failure after more row changes than the client saw. A timeout, a refused token and a limit that the transaction passes anyway keep their own errors, since as conflicts they would be retried for ever. DDL that the client has had an answer to, and that a newer schema refuses, is a conflict too.

**Cost.** A `COMMIT` that got a constraint's code gets `40001`. The next try gets the constraint's error at the statement that breaks it.

**Tests.** `commits::an_earlier_statement_that_now_fails_is_a_conflict_for_whatever_follows` and `commits::an_earlier_schema_change_that_now_fails_is_a_conflict`, in the PostgreSQL suite.
