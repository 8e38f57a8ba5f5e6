# now() moved within a query string

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** `UPDATE … SET seen = now(); DELETE … WHERE seen < now()` deleted the rows that it had just marked. The first write of a pipeline did the same.

**Cause.** The statements were given their time before any transaction existed, so each read the clock.

**Fix.** The transaction begins first. See [the account of the way in](implicit_transaction_forgets_first_reads.md).

**Test.** `now_stands_still_in_a_query_string` in `crates/meshrow/tests/postgres/shortcuts.rs`.
