# A subscription quoted the JSON that `max` gave

**Found by** an independent attempt to break the fix, run by a model.

**How it showed.** `json_object('top', max(json_array(port)))` had a string in the stream where the query had an array.

**Cause.** SQLite marks what a JSON function returns, and `min` and `max` pass the mark on. A kept total is bound as a parameter,
which has none.

**Fix.** Totals are not kept where a JSON function may get such a value from `min` or `max`. Those groups are computed again
instead.

**Test.** `json_stays_json_through_min_and_max` in `crates/live/tests/live/as_written.rs`.
