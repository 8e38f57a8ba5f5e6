# PostgreSQL's dialect

## The problem

The PostgreSQL port ran SQLite's reading of every statement, after rewriting `$1` and `::`. Of 34 statements aimed at the
differences, 26 got another answer than PostgreSQL's, and none got an error. `t > CURRENT_TIMESTAMP + '30 days'::interval` compared `t`
with 2057, and so deleted a row for tomorrow. Mending such cases one by one has no end, because the default was to guess.
The default is now to refuse.

## The parser

| Option | For | Against |
|---|---|---|
| `pg_query`, PostgreSQL's own parser | Exact, also about what PostgreSQL rejects | 18 MB of C, and its build needs libclang. The binary must build with only a C compiler |
| `sqlparser` | Rust, widely used | Serves many dialects: it accepts more than PostgreSQL, and misses some of its syntax |

We read the first one's build script and did not try it. With the second, a failure to parse proves nothing, so it gives `0A000`. Every
operator's grouping is checked against PostgreSQL's table of precedence, and a tree that disagrees is refused.

## What was chosen, and why

- **Names are resolved here, not by SQLite.** Types decide what `/`, `=` and `||` mean, so every column must be known. The output uses
  aliases of its own, which also leaves SQLite's looser rules for names nothing to act on.
- **A statement has one dialect.** One that PostgreSQL would reject goes to SQLite whole. The other design, SQLite's functions inside
  translated statements, would change what existing programs get, and would still need the fallback for `INSERT OR REPLACE` and `GLOB`.
  The price is that adding `ifnull` to a query changes what its `LIKE` means. The known traps of that reading are refused.
- **`numeric` is text, with functions and a collation.** As floats, `avg` of integers and `0.1 + 0.2` could not be PostgreSQL's. A
  `numeric` column would need that collation in the file, where stock SQLite lacks it, so such columns are refused.
- **A timestamp's stored form has no zeros at the end.** Six fixed places would have made `DEFAULT CURRENT_TIMESTAMP` irregular.
- **HTTP statements are normalised by their tokens.** A trigger cannot change a new row. With only the `CHECK`, every JavaScript date
  would be refused, and a UUID in capitals would match nothing in silence.
- **Old columns are converted as they are read,** with a wider test on the stored text beside the exact one so that an index still serves.
  Converting alone would have made every lookup by an old UUID key a scan.
- **Constants of simple queries become parameters,** so that a point read is parsed once for each session.

## What the differential test found

`crates/meshrow/tests/postgres/differential` compares rows, types, names and tags with PostgreSQL 15, in text and in binary.

| Found | Cause |
|---|---|
| `SELECT 1 ISNULL` gave 1 | The parser took the operator for an alias |
| `@$1` and `@NULL` went to SQLite | We took `@name` for proof of SQLite's dialect. It is PostgreSQL's absolute value |
| `octet_length('\x')`, `2 ^ '2.5'`, `NULL IN ('a', t)` | A string without a type was given the wrong one |
| 999999999999990.25 printed as `….3` | Rust and PostgreSQL break a tie between two shortest forms differently |
| `json IS DISTINCT FROM NULL` went to SQLite | We took it for a comparison, which `json` lacks. PostgreSQL makes it a test for NULL |
| A transaction stored a sum that it never computed | The commit ran `SET i = (SELECT sum …)` again on newer rows, and checked only the keys. It now checks such values too |

The last one went away when the test read the tables back after every write, because reading a row makes the commit check it.
So only one session, chosen at random, looks.

A wrong guess: that chains of 1,000 terms would fit, as they do in SQLite. Each `+` is now a call that checks for overflow, and SQLite's
parser has room for about 830 of those.

## What it costs

`crates/pg/bench/cost.sh` on 32 idle cores, the commit before the translator against the one with it, median of three alternate runs:

| Thousands a second | simple | extended | prepared |
|---|---|---|---|
| Point reads | 89.9 → 92.1 | 92.6 → 91.7 | 94.4 → 93.3 |
| One-row updates | 22.3 → 34.5 | 33.7 → 33.3 | 33.8 → 31.5 |

The ranges overlap, except for simple reads and writes. Those writes gain because each was compiled twice, and now none is.

## Not closed at the time

[A later change](one-translator.md) removed the fallback to SQLite, and closed most of this.

Views, checks and catalog queries keep SQLite's meaning. An index on an expression is not used by translated statements, since
`lower` and `->>` give other values in the two dialects. PostgreSQL's errors for a `varchar(n)` that is too long, an `INTEGER` past 32 bits
and an upsert that meets one row twice are not raised.

## What a review changed

About 290 statements written by hand were run against PostgreSQL 15, and 50 over HTTP. The translator held. The gaps were around it:

| Found | Choice |
|---|---|
| In SQLite's dialect only `column op ?` was converted. `? BETWEEN at AND till`, `(at, id) > (?, ?)` and `at > coalesce(?, …)` picked wrong rows, and `at > unixepoch()` picked all | Read both sides of each comparison. A collation would cover every shape, but stock SQLite could then not read the file |
| A view, check or generated column kept SQLite's `LIKE`, casts and NULL order in silence | Refuse those on the port. Stored DDL cannot call a translation's functions |
| An upsert of a 0.1.0 key in capitals, or with a `T`, made a second row | Look the key up in its usual spellings. A search of the days around a time would find all, but costs a scan of them for each insert |
| `BIT`, `MACADDR` and old `NUMERIC` columns changed their digits | Refuse the value |

Still open: on 0.1.0's columns an index misses a UUID in mixed case and an unpadded date, and an insert misses a key with an offset from UTC.
`REAL` holds 64 bits, and `CHAR(n)` does not ignore the trailing spaces of what it is compared with.

## Appendix: the rules in detail

The manual gives the ordinary case. These are the exact rules and limits, as of commit 93108e8.

### Times, UUIDs and booleans

SQLite has no such types, so Meshrow gives each one stored form. It adds a `CHECK` to the column, which `schema show` prints.

| Declared | Stored as | A default that fits |
|---|---|---|
| `TIMESTAMPTZ` | `2027-01-05 00:00:00.25` in UTC: microseconds at most, and no zero at the end of the fraction | `CURRENT_TIMESTAMP` |
| `TIMESTAMP` | The same. A zone in the input is ignored, as in PostgreSQL | `CURRENT_TIMESTAMP` |
| `DATE` | `2027-01-05` | `CURRENT_DATE` |
| `UUID` | Lower case, with hyphens | A constant, or the expression that the refusal of another suggests |
| `BOOLEAN` | 0 or 1 | `TRUE`, `FALSE` |

On every interface you can write these as PostgreSQL reads them: `2027-01-05T09:00:00+09:00`, a UUID in capitals, `'true'`. The node
converts what you give in `VALUES`, `SET` and `COPY`, and a value that you compare the column with. Anything else that
is not in the stored form fails the `CHECK`. A bound on a time or a UUID may be a prefix, such as `2027-01` or `8`, but a number is an error. In SQLite's dialect, a time without a zone is in UTC. For a column that takes any value,
declare `TEXT` or `DATETIME`.

A column keeps its type through aliases, views, subqueries, `CASE`, `coalesce`, `min` and `max`. `CAST(column AS TEXT)` makes it plain text.

| The column meets | What happens |
|---|---|
| A constant, a parameter or a computed value | That is converted. |
| A `DATE` column, beside a timestamp | The date counts as its midnight. Join the two with `ON`, since `USING` is refused. |
| Other values in one result column that is sorted, grouped or made distinct, as by `UNION` | Constants and parameters are converted. Computed values stay as they are. |
| A column of another type, such as `TEXT` | `<`, `>` and `BETWEEN` convert its values. `=` and `IN` take them as they are stored, so that its index serves. |
| A value that the statement also needs as text, as in `SET note = max(expires, ?)` or `coalesce(id, name) = ?` | It must be in the stored form already, and the error names that form. |
| A constant in a view, a `CHECK`, a generated column or an index | It is converted when the DDL is accepted, and `schema show` prints the result. `schema apply` also converts a view that an earlier release stored. |
| Any other value in such DDL | It must be computed in the stored form, by `datetime()`, `date()`, `lower()` or `CAST(… AS INTEGER)`, because other programs run the schema too. |

A generated column has no such `CHECK`, and is converted where it is compared. For its index to serve SQLite's dialect, and for other DDL to compare it, compute it with
one of those four functions.

Columns made by version 0.1.0 have no such `CHECK`, and their values stay as they are. `meshrow schema irregular` lists those that are not
in the stored form. The PostgreSQL port converts each as it reads it, so `UPDATE t SET at = at` there mends a column. Lookups and inserts
there find a value in any spelling. An index serves an old UUID column only if it starts with that column. An insert of an old `TIMESTAMPTZ`
key reads the keys of the five days around it.

### DDL and views

DDL is stored as SQLite's, and follows the rules of the schema. A transaction's first DDL waits until its node has the schema that the voters have agreed.
A dropped column takes its indexes with it. A table or view cannot be dropped while a view reads it, even with `CASCADE`.

| | |
|---|---|
| A default | A constant, `now()`, `CURRENT_TIMESTAMP`, `LOCALTIMESTAMP`, `CURRENT_DATE` or `gen_random_uuid()`. A time is the transaction's, in the session's zone. For a column of 0.1.0 it is in UTC |
| `SERIAL`, identity columns | Refused, since two nodes would give one number to different rows. Use `UUID DEFAULT gen_random_uuid()` |
| A generated column | A write gets PostgreSQL's error for an overflow or a length, and `0A000` if SQLite would compute another value. One with arithmetic or a conversion cannot be added to an existing table |
| A `CHECK` | A write gets PostgreSQL's error for an overflow |
| A view | It keeps PostgreSQL's names and meaning, and may have named windows and `NATURAL JOIN`. A `numeric` that it computes is sent as a `bigint` if it sums integers, and otherwise as a `double precision` |

SQLite runs views, checks and generated columns on every node. So one gets `0A000` if SQLite would read it differently, and the error names the cause. SQLite's dialect takes them all.

| Refused there | Examples |
|---|---|
| Operators and functions that differ | `LIKE`, casts, `->>`, `lower`, arithmetic on times, `ORDER BY` without `NULLS`, arrays, `\|\|` on `bytea` or a decimal |
| Conversions that SQLite does not make | A date beside a timestamp, a string as a `bytea` or a number, `jsonb = jsonb`, a quotient that SQLite would cut to an integer |
| Grouping that differs | Arithmetic beside `\|\|`, `INTERSECT` after `UNION`, a comma before `RIGHT JOIN` or `USING` |
| Names that SQLite would find elsewhere | One that differs from another only in case, `ORDER BY +1`, `*` for a `USING` join whose shared columns are not the first |
| In a table, inexact or failing arithmetic | `n * 0.1`, two `REAL` values, a divisor that may be zero. Write `nullif(divisor, 0)` |

A view is stored with the mark `/* postgres */` if it has arithmetic, a `numeric`, a `real`, a subquery as a value, the current time, a conversion between zones, or a choice beside a `CHAR`. This port then computes it as PostgreSQL does,
errors included. Over HTTP and in the file, every view has UTC, SQLite's floats, and NULL for a division by zero.
In a view that needs SQLite's dialect, a computed time, UUID or boolean is sure to have its type only if it comes from a comparison, `date()`, `datetime()` or a column of that type.

### Catalog

`\dt`, `\d`, `\di`, `\dv`, `\dn` and `\l` work in psql 15 and 18. A query of the catalog is translated like any
other, and gets `0A000` if it needs more than this:

| | |
|---|---|
| `pg_catalog` | The main columns of `pg_class`, `pg_attribute`, `pg_attrdef`, `pg_type`, `pg_index`, `pg_constraint`, `pg_namespace`, `pg_database` and `pg_roles`; `pg_tables`, `pg_views`, `pg_indexes`; and empty tables such as `pg_sequence` and `pg_trigger` |
| `information_schema` | `tables`, `views`, `columns`, `schemata`, `table_constraints`, `key_column_usage`, `constraint_column_usage` |
| Types | `oid`, `name`, `"char"`, `regclass`, `regtype`, `regnamespace` |
| Functions | `version`, `current_user`, `current_schema`, `current_setting`, `to_regclass`, `format_type`, `pg_get_indexdef`, `has_table_privilege` and their like; `quote_ident`, `format` with `%s`, `%I` and `%L`; `~` with a plain regular expression |

One query cannot read both the catalog and your tables. The catalog differs from PostgreSQL's in these ways:

- It lists your own objects, the supported types and the session's user. It has no rows for built-in tables, columns or functions.
- A check, a view or an index's expression is shown as it is stored.
- A key or a check that you did not name is named after its table's present name.
- Sizes are not known. `\dt+` shows `unknown`, and other uses are refused.

### How this is checked

CI sends 8,000 random queries, writes and schema changes to a node and to PostgreSQL 15, and compares rows, types and column names.

```sh
TEST_SEEDS=11.. MESHROW_STATEMENTS=25000 cargo test -p meshrow --test postgres differential -- --ignored --nocapture
```

A node accepts [a few things](bugs/postgres_rejections_are_answered.md) that PostgreSQL rejects.

## Expressions that fail

A constant expression that fails, such as `1 / 0`, fails its statement even if no row needs it, unless PostgreSQL's planner would leave it out. Where the node cannot be sure of that, the code is `0A000`. PostgreSQL may also fail a condition that its planner moves into a subquery, though no row has the bad value. The node can answer such a query.

An index on an expression serves only SQLite's dialect, so index a generated column instead. A write through the port fails if an index's arithmetic overflows for its row, or if `substr` gets a negative length. `CREATE INDEX` first tries those on the rows that its node has, within `statement_timeout`. An index is refused if it could fail for a row in another way: by a cast such as from text to a number, by dividing by what may be zero, or by mixing arithmetic with a cast. `EXPLAIN QUERY PLAN` shows a statement's plan.
