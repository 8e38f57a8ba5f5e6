# `max` beside a date stored midnight in a timestamp

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** Over HTTP, `SET renew_at = max(?, valid_from)` stored `2027-03-05 00:00:00` for 18:30 of that day. The second release kept the hours.

**Cause.** The parameter was converted for its comparison with the `DATE` column, whatever column took the result.

**Fix.** A `min` or `max` that is stored in a timestamp compares timestamps, also inside `coalesce`, `CASE` or a subquery that gives the value. One that reaches the
column through an alias is still a date, as it is in PostgreSQL.

**Test.** `converted::a_time_keeps_its_hours_when_it_is_stored_through_max_beside_a_date`, in the schema suite.
