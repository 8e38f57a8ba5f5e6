# Some statements that PostgreSQL rejects were answered

**Found by** an independent test, run by a model, and by comparing with PostgreSQL 15.

**How it showed.** `2^-1` gave 0.5, `1::"INT4"` gave 1, and `SELECT 1 / 0 WHERE false` gave no rows.

**Causes.** PostgreSQL reads `^-` as one operator, and keeps the case of a quoted type. It also computes constants as it plans, while SQLite computes them when a row needs them.

**First fix.** The first two are rejected. The translator collected the arithmetic on constants that PostgreSQL is sure to compute, and ran it once. It left out all that PostgreSQL might skip, and so still answered some statements that PostgreSQL rejects.

**Second fix.** What is in doubt is now refused.

| Case | Now |
|---|---|
| A failing constant of any type, or one that does not fit its column | Its own error |
| The same in `WITH`, `EXISTS` or a subquery of `FROM`, or behind a condition that planning may decide | `0A000` |
| The same behind a constant condition, as in `CASE WHEN 0 = 0 THEN id ELSE 1 / 0 END` | The condition is computed too. Drivers that paste values into the text write such statements |
| A `varchar[]` compared with a `text[]` | `0A000` |
| An index on arithmetic or a cast | `0A000`. Checking each written row instead would have changed the meaning of indexes from SQLite's dialect |
| A bad generated value in a row that `ON CONFLICT` leaves out | Its own error, from a condition on `excluded` |

**What the comparison with PostgreSQL then showed.** It used to excuse a bad value if the node returned no row. Without that excuse, it found `'absent'::regclass` in a query of no rows, and text that was too long in an `UPDATE` of no rows. Our fix for the latter was wrong at first, since PostgreSQL does not turn an array into text as it plans. Four seeds of 20,000 statements now show no difference.

**Cost.** Preparing a statement with such a constant runs one more small query. `EXISTS (SELECT 1 / 0 …)` is refused, as is a failing constant that a NULL parameter would spare. PostgreSQL takes both.

**What may remain.** No design removes this kind, so keep comparing. A bound parameter that is too long for its column fails only if a row gets it, as under PostgreSQL's generic plans.

**Tests.** The module `rejections`, in the PostgreSQL suite.
