# A row stamped by default was older than its transaction's `now()`

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** On the PostgreSQL port, a transaction upserted rows whose column had `DEFAULT CURRENT_TIMESTAMP`, and then ran
`DELETE … WHERE seen < now()`. It deleted the rows that it had just written. A view with `seen <= CURRENT_TIMESTAMP` hid a row stamped `now()`.

**Cause.** The translator left that default to SQLite, whose `CURRENT_TIMESTAMP` has whole seconds. `now()` has microseconds.

**Fix.** A translated write gives such a column the transaction's time, rounded to the column's precision. So does `COPY`, whose rows now
get the statement's own parameters after theirs. The view was mended [with its time zone](view_compares_timestamp_in_utc.md).

**Cost.** Each such row is up to 7 bytes longer. SQLite's dialect and HTTP still have whole seconds, in their defaults and in
`CURRENT_TIMESTAMP`. So for the rest of its second, a stamp from this port is in their future, and
[a sweep can delete their later rows](sweep_deletes_later_http_row.md).

**Tests.** `definitions::a_default_from_the_clock_is_the_transactions_time` and
`definitions::a_copy_gives_a_column_that_it_leaves_out_the_transactions_time`, in the PostgreSQL suite.
