# A view's window summed floats otherwise than PostgreSQL

**Found by** an independent test, run by a model.

**How it showed.** A running sum of 0.1, 0.2, 0.3, 1e16, 1 and -1e16 ended in 1.6, where PostgreSQL's ends in 0. The same query outside a view was refused.

**Cause.** SQLite corrects its rounding. We had allowed that in views, in the belief that only the last digit could differ.

**Fix.** The port refuses such a new view. One that exists keeps its types and SQLite's sums.

**Test.** `scripts::mends`, in the PostgreSQL suite.
