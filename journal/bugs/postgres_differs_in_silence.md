# Where the PostgreSQL port differed in silence

**Found by** independent tests of the port and readings of its code, run by models.

## Fixed

The tests are in `crates/meshrow/tests/postgres/exact.rs`. An ignored one checks the expected answers on a real server.

| How it showed | Cause | Fix, and its cost |
|---|---|---|
| An upsert that met a row twice updated it twice | SQLite keeps no record of the rows that a statement has met | `pg_once` keeps their keys, and gives `21000`. Under a `WHERE`, only a row that was written counts, as in PostgreSQL. An upsert of 1,000 rows took 11 ms for 8 on a busy machine. One of a single row is unchanged |
| `c = 'abc '` missed a `CHAR(3)` | The column was plain text | The other side loses its spaces past the length, unless it is `text`. `COLLATE RTRIM` would have cost every such column its index |
| A view gave NULL for a division by zero, and a float for an overflow or a decimal | SQLite runs a view as it is written | A view with arithmetic that is made in this dialect keeps the comment `/* postgres */`, and the port translates its query where it is read. One that cannot be translated is refused. Translating every view would have brought errors to those that count on NULL |
| A view cut `(x + 2) / 2` to an integer if `x` was a subquery's `coalesce(f, 1)` | The audit took the `2`, translated as `2.0`, for a written fraction | Only a decimal counts as one. The view is refused |
| A new view with `<<` was refused | The translator had no shifts | It has them |
| `LIKE` ignored case because of an `ifnull` or a `flag = 1` elsewhere | One such word gives the whole statement SQLite's meaning | That `LIKE` is refused, unless its pattern has no letter. Programs that meant SQLite's must set the dialect |
| `LIMIT -1` was no limit | The same | It is an error, except before `OFFSET`, where SQLite needs it |
| A syntax error after `COMMIT` in one string came after the commit | Each statement was parsed in its turn | What follows a `COMMIT` is also parsed first. It fails if neither dialect's parser takes it |
| `synchronous_commit` and `lock_timeout` took any value | They do nothing | Their values are checked. That `lock_timeout` never fires is right, since no statement waits for a row |
| A comparison or a `datetime()` had no type in a view that only SQLite can read | Only the translator gave those types | The form of the expression gives them too |
| `COPY` read two characters of KOI8-U otherwise, and some of Big5 | The decoder has the web's tables | We compared the codes of one and two bytes with PostgreSQL 15. KOI8-U is corrected. Big5 differs in 267 and GB18030 in 20, which are refused |
| `current_date` in a view was the date in UTC. A `timestamp` beside a `timestamptz` there ignored the session's zone too | Only a view with arithmetic was translated, and that in UTC | A new view is also marked if its translation uses the time, the zone or a `char`. Its constants are read in UTC, and its values computed in the reader's zone. One with `current_date` that cannot be translated is refused |
| `greatest(c, 'abc ') \|\| '\|'` kept a space, as did `coalesce`, `CASE` and `UNION`. A parameter that was compared with a `CHAR` kept its spaces beside a `VARCHAR` | Every `char` was taken to have its column's length and no space at its end | Such a value is a `char` of no fixed length. It shows its spaces, and loses them when it is compared or becomes text. `CASE` takes its type from `ELSE` first. `v = $1` with a parameter of type `char` uses no index, as in PostgreSQL |
| NULL sorted first because of an `ifnull` or a `flag = 1` elsewhere | One such word gives the whole statement SQLite's meaning | Each term of an `ORDER BY` gets `NULLS LAST` or `NULLS FIRST`, unless it is a column that holds no NULL. A refusal would have hit most sorted queries. Programs that meant SQLite's order must say so, and a later term that may be NULL is sorted without its index |

## Fixed by removing the fallback

Three more stayed open at first: `r = 0.1` matched a `REAL`, an `INTEGER` took 64 bits, and one word of SQLite's made NULL of a division by zero.
[No statement is read as SQLite's any more](../one-translator.md) unless the session asks, which also replaces the fixes above for `LIKE`, `LIMIT -1` and the order of NULL.
New columns have PostgreSQL's widths. `scripts/columns.txt`, in the PostgreSQL suite, shows all three.
