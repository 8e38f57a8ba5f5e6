# A subscription was called incremental and was not

**Found by** an independent test of subscriptions and their clients, run by a model.

**How it showed.** A write of two rows cost as much as the whole query, although `incremental=true` had been accepted.

**Cause.** Any `SEARCH` in SQLite's plan passed for a lookup, also one by `status = 'up'`. And when a group ran out of candidates
for `min` or `max`, the rows of all groups were read to find more.

**Fix.** A search counts only if it is by a column that links tables, groups rows or ends a key. If SQLite prefers another, the
statement is tried again with its comparisons marked as `likely`, which mostly brings it to the link. Failing that, the
subscription is not incremental. Totals with many groups keep their input a second time, by group, once a group has more values
than candidates.

**Cost.** That second copy takes memory or temporary disk, and lengthens the first run.

**Test.** `a_search_by_a_constant_does_not_pass_for_a_lookup` in `crates/live/tests/live/costs.rs`.
`the_least_values_of_many_groups_stay_right_as_their_candidates_run_out` there checks the results of the second part, but not its
cost.
