# A union of dates and timestamps was refused

**Found by** an independent test, run by a model. No release has it.

**How it showed.** In SQLite's dialect, `SELECT day AS d FROM t WHERE substr(d, 1, 7) = '2027-01' UNION SELECT at FROM t` got `0A000`.

**Cause.** Merging gives the date a time, in its place, and the alias then had it too. That made 0.4.0 wrong for `length(d)`, so every function of such an alias was refused.

**Fix.** The time is taken off again where a function or an operator reads the name. A comparison of the alias with a date is still refused, as in 0.4.0.

**Test.** `copied::a_date_that_is_merged_with_timestamps_is_still_a_date_to_its_own_query`, in the schema suite.
