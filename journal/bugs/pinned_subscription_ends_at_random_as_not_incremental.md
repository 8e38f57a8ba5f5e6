# A pinned subscription was refused or ended by chance

**Found by** an independent test of subscriptions and their clients, run by a model.

**How it showed.** Of 40 subscriptions within the manual's limits, over a third were called not incremental, at the start or after
some write.

**Cause.** Finding the pinned rows had 3 ms of CPU, which a few hundred lookups on cold pages can take.

**Fix.** The limit is a count of SQLite's instructions, which depends only on the query and the data.

**Cost.** The count is checked between lookups, so a lookup without an index reads its table once in each full run before it is
given up.

**Test.** `pinned_rows_count_however_long_they_take_to_find` in `crates/live/tests/live/costs.rs`.
