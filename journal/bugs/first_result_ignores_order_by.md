# A subscription's first result ignored ORDER BY

**Found by** an independent test of subscriptions and their clients, run by a model.

**How it showed.** A query with totals or `UNION ALL` that showed the clock gave its first rows in the order in which they were
kept.

**Cause.** Kept rows were put in order by a second run, and matched by their cells. The clock had moved, so none matched. A row
whose sum of reals differed in the last digit went to the end in the same way.

**Fix.** An ordered query that reads the clock or random numbers is run as one statement, which gives rows and order at once. A
fresh row with no exact match takes a kept row whose reals agree in ten digits.

**Test.** `a_first_result_is_in_order_though_a_second_run_gives_other_cells` in `crates/live/tests/live/as_written.rs`.
