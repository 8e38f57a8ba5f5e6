# A stream ended with an error that its query never gives

**Found by** an independent test of subscriptions and their clients, run by a model.

**How it showed.** A write to a row outside the result ended the stream with "malformed JSON".

**Cause.** The changed row was looked up by its key, so SQLite evaluated a JSON term on a row that the query's own index leaves
out. The error was passed on as the query's.

**Fix.** After any SQL error of a rewritten statement, the query runs as written from then on, and only its own error ends the
stream. So that the usual case stays incremental, the statement for one row tests plain comparisons first. A first attempt copied
them to the front, but SQLite's propagation of constants made the copies true. They are moved now.

**Cost.** A subscription that falls back is no longer called incremental, so a listener with `incremental=true` is told so and
ends.

**Test.** `an_error_that_the_query_does_not_give_ends_no_stream` in `crates/live/tests/live/as_written.rs`.
