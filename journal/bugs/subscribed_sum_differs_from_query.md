# A subscribed sum of reals differed from a fresh query's

**Found by** a reading of the manual, which admitted it, by a model.

**How it showed.** With the values 1, 2⁻⁵³ and 10⁻⁴⁰, a subscription to `sum` gave another last digit than the query. Values that cancel, such as 10¹⁰⁰ and its negative, can differ by more.

**Cause.** SQLite adds reals in the order in which it meets them, and keeps what each addition loses in a second real, which is itself rounded. A subscription either kept
the exact sum, or computed one group again, perhaps by another index than the query's.

**Fix.** An exact sum is used only where a bound on that second rounding proves that SQLite gets the same in any order. Otherwise the subscription runs its query as it was written.
For a group that is computed again, a sum counts as depending on the order of rows, like `group_concat`.

**Rejected.** An exact `sum` in every query would differ from that of a program which reads the file, and from earlier releases in a mixed fleet.

**Cost.** A sum of reals that lie some fifteen powers of ten apart can cease to be incremental. So can a sum in a subquery, if SQLite would read its rows by another index for one group than for all.

**Test.** `a_sum_of_reals_equals_a_fresh_querys_in_every_digit` in `crates/live/tests/live/incremental.rs`.
