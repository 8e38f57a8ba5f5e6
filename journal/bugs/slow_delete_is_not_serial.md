# A slow delete ignored a write that had been read back

**Found by** an independent test, run by a model. 0.4.0 has it, and [the note on passing](../passing.md) had admitted it.

**How it showed.** While `DELETE FROM routes WHERE service NOT IN (SELECT id FROM services)` ran, a client inserted a service and read it back with its route. The delete then removed that route.

**Cause.** A write that changed what a slow one had scanned could pass it by counting as *later*. But it was shown first, and queries are not judged. So a reader saw a state that no serial order has.

**Fix.** That way of passing is deleted, with the analysis of passers' statements that it needed. A write passes only if the slow one can still do just what it would have done afterwards. The serial order is
now always the order of commits.

Reading the rest found four more gaps:

- An insert that was rolled back to a savepoint leaves no effect, so passers were not compared with its key. Such a transaction now counts as scanning the tables that it inserts into.
- A row that was done again could see other members, or another schema, in `meshrow_members` or `sqlite_schema`. Such a statement is not redone by rows.
- After a peer had added a column, a replayed insert got that column, and the next round panicked on it. A write with quick statements now starts again if their tables have changed.
- An insert that ran as a query wrapped an `EXCEPT`, an `INTERSECT` or a nested compound in a subquery, where one arm's affinity may round another's integer. It now runs as it was written.

**Considered.** Letting the passer go first and starting the slow write again. Under steady writes that wastes two runs, and the writes then wait anyway.

**Cost.** A write now waits for a slow one that scans what it changes: beside `INSERT INTO archive SELECT * FROM t` or a subquery on `t`, that is most writes to `t`. [Such waits](../waits.md#the-cases) were 2 to 3 s with
400,000 rows. They also wait if a peer's write has made the slow one start again.

**Tests.** In `crates/store/tests/store/passing.rs`, the random tests now accept only the order of commits, where they took any. `writes_wait_for_a_slow_one_that_scans_what_they_change` replaces the test
that those writes pass. `writes_wait_for_a_slow_one_that_has_rolled_back_an_insert_into_their_table` and `a_slow_write_with_quick_statements_outlasts_a_new_column` show two of the gaps, and
`so_do_inserts_that_meet_computed_defaults` in `queried.rs` the last.
