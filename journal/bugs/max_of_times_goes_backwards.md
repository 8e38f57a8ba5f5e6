# max() of two times chose the earlier

**Found by** an independent test of the SQL interface, run by a model.

**How it showed.** `SET seen = max(seen, ?)` with an ISO 8601 time overwrote a later time.

**Cause.** Only the result of `max` was converted, after it had compared two spellings as text.

**Fix.** [The statement is now parsed](typed_comparison_not_converted.md). `min`, `max` and `nullif` count as comparisons.

**Tests.** `converted::the_later_of_two_times_is_kept`, in the schema suite.
