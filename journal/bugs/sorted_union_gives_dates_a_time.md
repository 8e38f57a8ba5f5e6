# Sorting gave dates a time

**Found by** an independent test, run by a model.

**How it showed.** A `UNION ALL` of a timestamp and a date gave `2027-01-04`, but with `ORDER BY` it gave `2027-01-04 00:00:00`.

**Cause.** Sorting converted the result as merging does, where a date must equal its midnight.

**Fix.** `ORDER BY` leaves a result's dates as they are, since their text already sorts among timestamps. A date now comes just before its own midnight.

**Cost.** A view of that shape keeps its stored text until `schema apply` replaces it.

**Test.** `copied::sorting_dates_among_timestamps_leaves_them_dates`, in the schema suite.
