# Nothing bypasses the translator

**In short.** The PostgreSQL port gave wrong answers whenever a statement reached SQLite without being translated. We removed every such path. A statement is now translated or refused, and SQLite's own syntax needs a setting.

## The problem

The PostgreSQL port had a translator and a differential test, and still gave wrong answers. Nearly all came by a path around the translator:

| Path | Example |
|---|---|
| A statement that PostgreSQL would reject went to SQLite whole | `ifnull(id, 0) / 0` gave NULL |
| Names were matched without case | A subquery's `"Id"` took the outer `id`, so a `DELETE` removed five rows for one |
| Catalog queries were rewritten token by token | `'t' = attnotnull` found no row, and psql 18 could not describe a table |
| SQLite read types and defaults | `SERIAL` numbered nothing, and an `INET` was sent as text, which a driver scanned as the bytes of an address |

The differential test passed whenever only PostgreSQL failed, and sent no DDL and no catalog query, so it could see none of this.

## The fallback

We deleted it. Keeping it had already taken a rule for each trap that someone found: `LIKE`, the order of NULL, intervals, `LIMIT -1`.
The cost falls on programs that mixed the dialects, so the error names the setting whenever SQLite would take the statement.
Our own tests show the size of that: 55 of 165 needed the setting or another spelling. So did the promise checker, which now picks a dialect for each transaction.

## Columns

A column must remember its dialect, or narrowing `INTEGER` would refuse the milliseconds that old tables hold.

| Where the mark could go | Verdict |
|---|---|
| A field in the stored catalog | A new format, which old nodes would drop in a rolling upgrade. Not built |
| Another type name, such as `INT4` | Old tables may have that name with 64 bits, and schema files would stop matching. Not built |
| A named constraint | Chosen. Any SQLite and any release keeps it, and for an integer its `CHECK` holds the range on every interface |

A `REAL` cannot be held by a constraint without refusing HTTP's `0.1`, so it is rounded as it is read, with a slightly wider test beside it for the index.

A constant default is computed once by the translator and stored as a literal. A generated value cannot be, since stock SQLite computes it on every node.
Refusing all that might differ would hit `n * 4096`. So a translated write computes the value again in a `RETURNING` clause, and fails if the two differ.
Our first version kept those rows, and a `COPY` of 1,500,000 rows, which the last release took, hit the limit of 64 MiB on returned rows. They are now dropped.
On a busy machine, in one run each, that `COPY` took 7.2 s, and 6.4 s into a table with no generated column.

## The catalog

| Option | Verdict |
|---|---|
| More token rules, and canned answers for known queries | What we had. Each new client needed more, and no value had a type |
| Typed tables and functions that the translator resolves | Chosen |

It took arrays, functions that give rows, and the OID types. With those, psql 18, SQLAlchemy's reflection and asyncpg's recursive query of types ran with no rule
of their own. The views of `information_schema` are written in PostgreSQL's dialect and translated in place, so their types need no second list.
Users' tables got the same arrays. A query builds only the tables that it names: `SELECT version()` took 1 to 3 ms, and about 6 ms before, on a busy machine.

One special case remains. `\dt+` asks for sizes that the catalog cannot know. NULL would pass for an answer, so it shows `unknown`.

## What the stricter test found

| Found | Fix |
|---|---|
| `DROP TABLE` left a view broken, and `DROP INDEX IF EXISTS` passed over a table | PostgreSQL's errors |
| Dropping a column took a `CHECK` on another column with it | Refused |
| `array_agg(k > 0.5)` gave NULL | The collation of `numeric` spread to our test for an empty list |
| A key `(k, k)`, a column `ctid`, an index named like a key, `concat($1)` with no type | Errors |

The test now fails when only PostgreSQL gives an error, with one exception that [has since gone](bugs/postgres_rejections_are_answered.md): a bad value, where the node returned and changed no row. PostgreSQL computes some constants
while it plans. Which ones depends on each function's volatility and on dead branches, so a copy of that would fail statements that PostgreSQL answers. We did not build one.

A second model then found more by hand, mostly in views, which SQLite still reads. We had guessed that resolving names in the translator covered them. It did not:
a view's stored text was resolved again by SQLite's rules, so such a view is now refused. A view's `numeric` became a float before the statement computed with it, and now
only when it is sent.

A third model then compared 370 statements, aimed at the code's assumptions, with PostgreSQL 15. It found no path around the translator and no second clock, and these wrong answers:

| Found | Fix |
|---|---|
| `sum(n) / 2` over a view's `count(*)` was cut to an integer | The column is a `bigint`, whose sum is a `numeric` |
| In a view, a subquery's `count(*)` lost the name `count` to an outer column, also after `ORDER BY` | Refused |
| In a view, `ORDER BY +2` sorted by the second result | Refused |
| A function after `RIGHT JOIN` took an outer query's column for one of an earlier table | Refused |
| A table named `pg_class` hid the catalog's | Refused |
| `DEFAULT -0.0` returned `-0` | It is 0 |
