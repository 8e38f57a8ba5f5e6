# Binding views

**In short.** SQLite looks a view's names up again at each use, so adding a column could silently change a view's rows. We now rewrite a view when it is created, so that each column names its table. A schema change that would still alter its meaning is refused.

## The problem

SQLite keeps a view as text, and resolves its names at each use. Independent tests, run by models, found four faults from that:
[a new column changed a view's rows](bugs/added_column_changes_a_views_rows.md), [a `WITH` query hid a table](bugs/later_with_query_hides_table_in_view.md),
[columns had SQLite's names](bugs/view_columns_have_sqlites_names.md) on the PostgreSQL port, and [some views blocked changes](bugs/view_blocks_a_change_that_postgres_accepts.md).

## Options

| Option | Outcome |
|---|---|
| Only refuse a change that alters SQLite's program for a view | Right, but it refuses what PostgreSQL accepts, and missed a `NATURAL JOIN` of a table with itself. It stays as the last guard. |
| Store the PostgreSQL translator's output | Not built. It calls the node's own functions, so no other program could read the view. |
| Parse with a library and print the tree | Not built. Printing changes the text from which SQLite names a result. |
| **Edit the text, with the reader that already resolves names for typed columns** | Chosen. It replaced the port's own reader of `FROM` clauses. |

## How it stays right

Our reader's rules for names are not all of SQLite's. So each kind of edit is kept only if `EXPLAIN` gives the same program before and after it. A name that
stays loose does no harm, since the guard refuses a change that would capture it. Only the two edits that are meant to change SQLite's reading, PostgreSQL's names and its scopes for `WITH`, go without that check.

Binding is done once, by the node that plans the change. Other nodes run the resulting text, so old and new programs store one schema. A view of an earlier release is bound by the next change to its table.

## What is not bound

In SQLite's dialect a `*` still takes in later columns, and a result still follows its column's rename. Programs rely on both: a migration that creates such a view,
adds a column and reads it through the view would otherwise fail. Neither makes a name stand for another value.

A schema file means what it would mean on an empty fleet. If its new column would capture a name in a view that it leaves alone, keeping the old meaning would make the file differ at the next run, and taking the new one would change rows unasked. So it is refused.

## What the random test found

It draws a view, a dialect and six changes, and compares the rows after each. In about 44,000 accepted changes after these fixes, none changed a row.

- A `NATURAL JOIN` with no shared column needs `ON TRUE` for PostgreSQL's grammar, and SQLite compiles an instruction for that. The check now leaves it out.
- A `NATURAL JOIN` that could not be bound still escaped the guard. Such a view now blocks adding and dropping columns.
- SQLite ignores the alias in `x, (t AS u)`. A `*` that we cannot list is now refused on the PostgreSQL port. That was 61 of the several thousand views in one run, those that we read having redundant parentheses, nested joins or one name twice.
- Our first test compared rows in order. A wider table changes SQLite's order of joins, which is no fault.

We had not expected a table's rename to capture names, but its new name can be that of an alias or a `WITH` query. The guard covers it.

## Cost

With 300 tables and 299 views of two tables, in a test build on a busy machine, beside the third release's, once each:

| | Before | After |
|---|---|---|
| Creating them | 0.40 s | 0.44 s |
| `schema apply` with nothing to do | 0.23 s | 0.32 s |
| 100 added columns | 1.07 s | 1.07 s. It was 5.2 s while each view's tables were looked for apart |
| 30 renames | 0.88 s | 1.63 s |

## Appendix: the rules in detail

The manual gives the ordinary case. These are the exact rules and limits, as of commit 93108e8.

### Views

A view's names are bound when you create it. Where it reads several tables, each column gets its table's name, and `NATURAL` becomes `USING`. `schema show` prints the result.
So a later column or table cannot take the place of one that the view reads. A change that would still do so is refused: drop the view first, and create it again afterwards.
Do the same to rename a column that a view joins on by `USING`.

| A view that is created | Its `*` | A result without an alias |
|---|---|---|
| Over HTTP, from a file or in SQLite's dialect | Takes in later columns | Has SQLite's name, which follows a rename |
| In PostgreSQL's dialect | Stands for the columns of that time | Has PostgreSQL's name, for good |

If a rename would break a view that reads another, that other view keeps its columns and their names from then on. The reply says so.
