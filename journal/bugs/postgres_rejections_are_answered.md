# Some statements that PostgreSQL rejects were answered

**Found by** an independent test, run by a model, and by comparing with PostgreSQL 15.

**How it showed.** `2^-1` gave 0.5, `1::"INT4"` gave 1, and `SELECT 1 / 0 WHERE false` gave no rows.

**Causes.** PostgreSQL reads `^-` as one operator, and keeps the case of a quoted type. It also computes constants as it plans, while SQLite computes them when a row needs them.

**First fix.** The first two are rejected. The translator collected the arithmetic on constants that PostgreSQL is sure to compute, and ran it once. It left out all that PostgreSQL might skip, and so still answered some statements that PostgreSQL rejects.

**Second fix.** What is in doubt is now refused.

| Case | Now |
|---|---|
| A failing constant of any type, or one that does not fit its column | Its own error |
| The same in `WITH`, `EXISTS` or a subquery of `FROM`, or behind a condition that planning may decide | The answer if PostgreSQL leaves it out. Otherwise its own error, or `0A000` |
| The same behind a constant condition, as in `CASE WHEN 0 = 0 THEN id ELSE 1 / 0 END` | The condition is computed too. Drivers that paste values into the text write such statements |
| A `varchar[]` compared with a `text[]` | `0A000` |
| An index on arithmetic | Each written row is checked for an overflow |
| An index on a cast that may fail, or on a division by what may be zero | `0A000`. A stored cast has lost its type, and checking a division would reject rows under indexes from SQLite's dialect |
| A bad generated value in a row that `ON CONFLICT` leaves out | Its own error, from a condition on `excluded` |

**What the comparison with PostgreSQL then showed.** It used to excuse a bad value if the node returned no row. Without that excuse, it found `'absent'::regclass` in a query of no rows, and text that was too long in an `UPDATE` of no rows. Our fix for the latter was wrong at first, since PostgreSQL does not turn an array into text as it plans. Four seeds of 20,000 statements now show no difference.

**That fix refused too much.** A model compared it with both PostgreSQL and 0.5.0. It refused `EXISTS (SELECT 1 / 0 …)`, a constant that a parameter spares, and indexes such as `WHERE id % 2 = 0` and `WHERE n > 0.5`. Answering whatever is in doubt would have brought the first bug back. So a statement in doubt is now translated again, with the planner's simplifications ([`planning.rs`](../../crates/pg/src/translate/planning.rs)). Working out each condition's planned value in one pass was not built: its text doubles at each `AND`, and every statement would pay.

**What still slipped through.** A model read that fix, and these now fail as they should:

| Case | Fix |
|---|---|
| `1 / a`, where `a` is a subquery's constant 0 | A statement with such a column is planned as it is prepared, and at each run if it also has arithmetic and parameters |
| A new index over a row that overflows | `CREATE INDEX` first runs the writes' check on the stored rows |
| A negative length for `substr` in an index | Checked as arithmetic is. A constant negative length is refused |
| A left-out row of a table named `excluded` | The table hid that row, and now gets an alias |

Three refusals ended too. An element of a `varchar[]` is now a `varchar`, so an array that is built from those compares with it. An outer join can be locked if a plain comparison in `WHERE` needs its nullable side. A row that `DO NOTHING` leaves out need only be computable, since nobody sees its generated values.

**Views and `VALUES`.** `1 / a` was still answered where `a` is a constant 0 of a view or of a lone row of `VALUES`. We had feared that planning every query of a view would translate each twice. But a view's query is already translated to find its columns' types, and that pass now also says whether one is a constant. Only then is the statement planned. A lone row of `VALUES`, and a query in double parentheses, now give way to their values as a `SELECT` does. A view in SQLite's dialect that computes on constants keeps its meaning.

We then ran 612 statements on a node and on PostgreSQL 15: 17 sources of a zero, as a subquery, a view, a view of a view and a `WITH` query, each in 9 uses. Wherever both gave rows, those were the same. The node refused 134 with `0A000`, and answered 4 that PostgreSQL failed. It also failed 12 that PostgreSQL answers, all on a view that is only `VALUES`, which that version does not merge into its reader. The node now follows it there.

**What is left is the planner's choice.** All 4 are `WHERE 1 / a > 0` on an empty subquery with `DISTINCT`. PostgreSQL moves the condition into the subquery, and then computes it. Add `OFFSET 0`, which changes no row, and it answers as the node does. Its manual promises neither: a note on `CASE`, which points to section 4.2.14, says that parts of an expression are computed at various times, and that a constant `1/0` "will usually" fail in planning ([quoted here](https://postgresql.org/message-id/30407.1455814869%40sss.pgh.pa.us)). No row has the failing value, so we first kept the answer. But we promise PostgreSQL's rows or an error. So planning now runs once more, as if each condition had moved into a subquery that sorts, groups or drops duplicates, and a constant that fails then gets a refusal. A condition on a `UNION` is still answered, since each side would need a run of its own: see `known_issue_that_a_failing_condition_which_postgresql_moves_into_a_union_is_answered`.

**Cost.** Preparing a statement with such a constant runs one more small query. If the constant fails, the statement is translated again for each set of parameters. A write to a table with an index on arithmetic computes that once more, and creating the index reads the table once more.

**What may remain.** No design removes this kind, so keep comparing. A bound parameter that is too long for its column fails only if a row gets it, as under PostgreSQL's generic plans. A new index is not checked against rows that reach its node later. An index on a cast that may fail is refused though PostgreSQL takes it, and so is locking an outer join whose filter needs the nullable side in a less plain way.

**Tests.** The module `rejections`, in the PostgreSQL suite. `known_issue_that_an_index_or_a_lock_which_postgresql_takes_is_refused` has the refusals that remain.
