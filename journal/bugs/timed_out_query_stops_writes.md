# A query that had timed out stopped writes

**Found by** an independent test of a node under stress, run by a model.

**How it showed.** One call of `instr` on strings of 16 and 8 MB ran for half an hour after its client had its 408. Its snapshot kept the WAL from starting over, until the node refused writes.

**Cause.** SQLite cannot stop a function call, and nothing bounded the functions whose time is the product of two lengths.

**Fix.** Such a call is not begun if it could take more than about ten seconds, and a statement's calls share that allowance. `instr`, `replace`, `unhex`, the `trim` functions and `json_patch` are replaced by a check that passes the call on to SQLite's own function on another connection, so no result can differ. Replacing `LIKE` and `GLOB` would keep them from using indexes. Instead the allocator notes the longest block that the statement has taken, and lowers SQLite's limit on patterns to match. Peers' rows are never refused.

**Rejected.** A lower limit on all values would refuse a query that returns a large column and has a `LIKE` on a small one. Taking the snapshot from a running statement would change pages under it.

**Cost.** Each call of a replaced function copies its arguments and runs a small statement. The bound is on the worst case, so it also refuses some calls that would have been quick. That hit `instr` and `replace` on two ordinary texts of 400 KB, so those two now count how much would really be compared before they refuse (`a_long_text_is_found_in_another_if_that_is_quick`). It also hit `@>` on two documents of 100 KB. That now counts its comparisons as it goes, and gives up only when they pass the allowance (`long_documents_are_compared_if_that_is_quick`).

**Many calls in a row.** SQLite looks at the clock only at jumps, so thousands of ordinary calls on one value of many megabytes kept their thread and snapshot for minutes. Once a query or a write has met a long value, the allocator now asks twice a second whether it must stop, and if so refuses an allocation. That costs each of SQLite's allocations one read of a thread-local value. `thousands_of_calls_on_one_long_value_stop_at_the_time_limit` shows it.

**Subscriptions.** Their threads had no such watch, and one ran on for over a minute after its client had gone. They now stop in the same way at their time limit, for a checkpoint, or when nobody waits for their first result. SQLite may give up the snapshot at a refused allocation, so a round that has lost its snapshot publishes nothing. `a_subscription_with_thousands_of_calls_stops_when_its_client_goes` shows it.

**Calls that allocate nothing.** Thousands of `length` or `LIKE` calls still ran on. A thread now does the asking in place of the allocator, and also lowers the connection's limits on values and patterns.
SQLite checks those at each read of a long column or parameter, and at each pattern. `thousands_of_calls_that_allocate_nothing_stop_at_the_time_limit` shows it.
By our reading, a value that is only copied between registers meets no such check, but two attempts to stage that stopped on time.

We did not replace `length`, which would then have to read a whole blob, nor patch SQLite. A limit on calls times length would refuse ordinary long statements and still allow minutes.

**Test.** `a_call_that_could_take_hours_is_not_begun_and_long_values_still_meet_short_ones` in `crates/meshrow/tests/node/stalls.rs`.
