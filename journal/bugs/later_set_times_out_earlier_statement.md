# A later `SET` timed out an earlier statement

**Found by** an independent test, run by a model. The case of the read token was found by reading.

**How it showed.** Beside a rival writer, the query string `BEGIN; UPDATE …; SELECT …; SET LOCAL statement_timeout = 100; COMMIT` got `57014` for its slow `SELECT`.

**Cause.** After a conflict, a string is run again with all of its reads and writes on the writer. Since commit 4ed9caac, that run carried out each `SET` and `SHOW` first, and the writer took the last timeout for every statement. In the same way, `SHOW meshrow.read_token` ran before the reads that it had to cover. Other settings, such as the dialect and the time zone, are fixed in each statement as it is translated.

**Fix.** A string that changes its timeout or shows its read token after a read or write gets its conflict, `40001`, as in 0.4.0. One that sets the timeout first is still run again.

**Cost.** The client must retry such a string.

**Tests.** The last three of `transactions`, in the PostgreSQL suite.
