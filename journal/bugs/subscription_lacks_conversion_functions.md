# A subscription failed with "no such function: pg_time_bound"

Found by an independent attempt to break the fix for typed comparisons, run by a model.

A subscription to `SELECT id FROM certs WHERE seen > since` was refused, though the query ran. A value that is known only as the
statement runs is converted by a function of the node's, and the connections of live queries did not have those functions. The gap was
old, and the new converter calls them for more statements.

Those connections now install them. The live test `streams::a_stream_converts_the_values_that_it_compares_with_a_time` shows it.
