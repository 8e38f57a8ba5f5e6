# Nine definitions that differed from PostgreSQL's in silence

**Found by** an independent test of the clients and connectors, run by a model.

All were on the PostgreSQL port. The fixes apply to new DDL in its own dialect, and the tests are in `crates/meshrow/tests/postgres/definitions.rs`.

| How it showed | Cause | Fix, and its cost |
|---|---|---|
| `a * 0.1 <= 0.3` was false for 3, in a generated column and in a check | SQLite computes with floats, and only a view can be translated | Arithmetic on a decimal that a float does not hold exactly, or on a decimal quotient, is refused there. `a * 0.5` and `a / 100.0` pass |
| A generated `6 / a` was NULL for 0 | SQLite gives NULL for that | Refused, unless the divisor is a constant or a `nullif`, or the table's definition compares it with zero or a lower limit. We do not prove that this comparison guards the division. Refusing every `CASE WHEN a = 0` would have hit definitions that are right |
| A view's `*` showed a column that was added later | SQLite expands it at each use | It is [written out](star_view_blocks_rename_and_add.md) when the view is made, unless its table comes later. As in PostgreSQL, those columns cannot be dropped under the view |
| `SELECT *` named a column `UserId` | SQLite keeps a name's case | A new column's name is stored in lower case unless it is in quotes. HTTP shows it so too |
| A `TIME` column stored a whole timestamp in UTC | Any value could be stored in a type that is not translated | A date or a timestamp is refused there, also as a default |
| An upsert of `10.0.0.1/32` doubled the `INET` key `10.0.0.1` | Such a type is stored as text | A new key of a type that cannot be compared is refused. Rewriting the values would have doubled the keys that are stored in the long form |
| `TEXT DEFAULT 1.10` gave `1.1`, and `BIT(3) DEFAULT '001'` gave `1` | SQLite makes a number of each | Refused |

## Older keys

A table that is older, or was made in SQLite's dialect, can still have such a key. A translated statement that would write that key is refused,
as `scripts/columns.txt` in the PostgreSQL suite shows.
