# Where the PostgreSQL port still differs in silence

**Found by** independent tests of the port and readings of its code, run by models.

These are open. Each has a test that is expected to fail in `crates/meshrow/tests/postgres/known_issues.rs`. An ignored test there checks the expected answers on a real server, for all but the last two rows. No fix was tried for any of them.

| How it shows | Cause, and why it stays |
|---|---|
| An upsert that meets a row twice updates it twice, where PostgreSQL gives `21000` | SQLite keeps no record of the rows that a statement has met. A check needs one, in every upsert of several rows. There was no time to build and measure that |
| `r = 0.1` matches a `REAL`, an `INTEGER` takes 64 bits, and `c = 'abc '` misses a `CHAR(3)` | The manual gives these columns the types `double precision`, `bigint` and `text`. Stored values and programs rely on that |
| One word of SQLite's gives the whole statement SQLite's meaning. `LIMIT -1` is no limit | The manual promises that reading for what PostgreSQL would reject |
| `lock_timeout` does nothing, and `synchronous_commit` takes any value | No statement waits for a row's lock, and every commit is saved. Drivers and dumps set both unasked, so a refusal would lock them out |
| A view gives NULL for a division by zero, and a float for an overflow or a decimal | SQLite runs a view as it is written, on every node |
| A view cuts `(x + 2) / 2` to an integer if `x` is a subquery's `coalesce(f, 1)` | The audit of DDL loses track of the choice once it is inside a sum |
| A syntax error after `COMMIT` in one string comes after the commit | Each statement is parsed when its turn comes, on the schema of that moment |
| A boolean in a view that only SQLite can read, or a time from `datetime()`, has no type | Neither the translator nor the normaliser can tell it |
| `COPY` reads two characters of KOI8-U otherwise, and some signs of Big5, which has no test | The decoder uses the web's tables |
