# A view showed other values and rows than its own query

Found by an independent attempt to break the fix for typed comparisons, run by a model.

A view that compared a subquery's `DATE` with a timestamp showed `2027-01-05 00:00:00` for that date, and a second comparison of it with a
date found no rows. DDL cannot call the node's functions, so every comparison in it converted the value at its source, for all of its uses.

A typed or shaped value is now converted where it is named. Only constants are still converted at their source, and the view is refused if
it also shows that constant, or needs it both as a date and as a timestamp.
The schema test `shared_values::a_view_shows_what_its_query_shows_or_is_refused` shows it.
