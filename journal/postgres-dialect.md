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
