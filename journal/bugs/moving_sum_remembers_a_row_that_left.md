# A moving sum remembered a row that had left its frame

**Found by** an independent test, run by a model.

**How it showed.** Once 2.5 had passed through the frame, `1700000000000000001 + 2` was 1.7e18, and `(3 + 4) / 2` was 3.5.

**Cause.** SQLite subtracts the row that leaves, and never returns to integers. Counting the reals would mend that, but not the rest of the kind: an infinity made every later sum NULL, and 1e300 beside 1e200 swallowed the small values for good.

**Fix.** The edit `moving-sum` keeps an exact tally of the frame, in 68 digits of 32 bits, and starts again from it when a row leaves an inexact sum. In 4,500 random frames, 1,215 differed from a plain sum or average of the same rows before, and none after.

**Cost.** Each `sum`, `total` and `avg` keeps 568 more bytes, and makes two or three more additions for a row. A moving sum of reals passes over the digits for each row.

**Test.** `moving-sum` in `crates/sqlite/tests/cases.toml`.
