# Views, checks and generated columns lacked what the translator mends in queries

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** `'abcdef'::varchar(3)` kept all six letters in a view, a check or a generated column, and `replace(s, '', NULL)` gave `s` in a view. A query on the same port gave PostgreSQL's answers.

**Cause.** SQLite runs the schema's SQL as it is written. The translator reads it only to say whether it had to mend something, and each mend had to report itself. These two did not.

**Fix.** The default is turned round. Every expression passes `translate/mends.rs`, which takes its operands out of its translation, and looks at the functions that are left. One that the text does not call is a difference, unless a short list says why not. Likewise a view is now translated on the port if its translation calls any function of ours that computes.

Random expressions and queries were then run as views, checks and generated columns beside PostgreSQL 15, and the views also in SQLite's dialect. That and the reading found more of the kind:

| Found | Now |
|---|---|
| A shift that passes the width of its type, or whose count may be negative | Refused, unless the count is a constant and the result is sure to fit |
| A `CHAR` that is compared with a `VARCHAR`, or chosen beside text that may end in a space | Refused |
| A window's `sum` or `avg` of `real` or of fractions, and a decimal's sum as text | Refused |
| An overflow in a check that stands apart from its columns | PostgreSQL's error |
| In queries too, `IN` with a `CHAR` among other text | Refused |

A default is computed by the translator when it is declared, and an index changes no row that a query gives. Neither needed a change.

**Still open.** A write that makes an index's expression fail in PostgreSQL, as by a division by zero, succeeds here. What an earlier release stored keeps SQLite's meaning, since nothing says which dialect it came from.

**Cost.** The DDL in the table above needs SQLite's dialect. One test had a view that chooses between a `CHAR` and a `VARCHAR`, which only this port read rightly. It now expects the refusal.

**Tests.** `scripts::mends`, in the PostgreSQL suite.
