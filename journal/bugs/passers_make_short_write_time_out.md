# Passers made a write of three seconds time out

**Found by** an independent test, run by a model.

**How it showed.** An `UPDATE` with a slow subquery got `timeout` after 30 s, once small writes had changed 90,000 of its rows.

**Cause.** A round does rows again in statements of under 3,000 keys, and each computes the subquery. The round had the whole time limit, so the writer gave the write up just as it would have started again.

**Fix.** A round may take as long as the first run did, or 2 s, and never over half the time limit. Then the write starts again with a fresh limit, and passers wait.

**Test.** `a_round_that_would_cost_far_more_than_the_first_run_gives_way_to_a_new_run` in `crates/store/tests/store/passing.rs`.
