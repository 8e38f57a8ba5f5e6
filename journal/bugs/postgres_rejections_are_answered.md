# Some statements that PostgreSQL rejects were answered

**Found by** an independent test, run by a model, and by comparing with PostgreSQL 15.

**How it showed.** `2^-1` gave 0.5, `1::"INT4"` gave 1, and `SELECT 1 / 0 WHERE false` gave no rows.

**Causes.** PostgreSQL reads `^-` as one operator, and keeps the case of a quoted type. It also computes constants as it plans, while SQLite computes them when a row needs them.

**Fix.** The first two are rejected. The translator collects the arithmetic on constants that PostgreSQL is sure to compute, and runs it once. It leaves out all that PostgreSQL might skip, since refusing a sound statement would be worse. A view's column may be a constant, so it counts as a subquery's does.

**A bug in the fix.** Another independent test found that `CASE WHEN id = $1 THEN 1 / 0 …` was refused with a NULL parameter, for which PostgreSQL drops the branch. A parameter in a condition of a `CASE` now ends the search there. A simple query's constants inside a `CASE` no longer become parameters, so they are still checked, and such a query is translated anew when they change.

**Cost.** Preparing a statement with such arithmetic runs one more small query.

**Still open.** These are still answered, each with the rows that the statement describes:

- a bad constant in a subquery, in a `CASE` after a condition with a parameter, or of a type that is no number;
- a `varchar[]` compared with a `text[]`, which are one type to the node;
- a row for which an index's expression divides by zero;
- a bad generated value in a row that `ON CONFLICT` leaves out.

**Tests.** The module `rejections`, in the PostgreSQL suite. `exact::known_issue_that_some_statements_which_fail_in_postgresql_are_answered` shows what is open.
