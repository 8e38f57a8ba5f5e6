# What 0.3.0 began to refuse

In 0.2.0, these gave wrong answers or could stall a node. Later releases accept some of them again. [The changelog](../CHANGELOG.md#030) has the other upgrade steps.

| Refused | Write instead |
|---|---|
| A blob parameter for a `JSON` column, unless it holds a JSON object or array of 8 bytes or more | A string, or `CAST(? AS BLOB)` |
| An integer parameter beyond 64 bits | A string, or a real with an exponent |
| A numeric key as a real of 2^53 or more | An integer |
| One value that is needed both as text and as a time, UUID or boolean, as in `coalesce(id, name) = ?` | The stored form, or `CAST` the typed column `AS TEXT` |
| Ordering a time, a date or a UUID against a number | `datetime(n, 'unixepoch')`, or a string for the UUID |
| Ordering a time against a text column that holds something else in a row that is compared | A filter on that table, or `datetime(column)`, which gives NULL there |
| `USING` or `NATURAL JOIN` between a date and a timestamp, or between a typed column and `json_each` | `ON` |
| New DDL that compares a typed column with a computed value, or compares a typed generated column | That value inside `datetime()`, `date()`, `lower()` or `CAST(… AS INTEGER)` |
| Parameters such as `$a(b)`, `$a::b` and `#a` | `?`, `:a`, `@a` or `$a` |
| `@>`, `LIKE`, `trim` and the like on two very long values, such as 400 KB each, and a search of one that repeats itself | A shorter pattern, or `=` |
| `json_patch` with over about 70,000 members in one object of the patch | The patch in parts |
| An added column whose default SQLite 3.40 reads differently, such as `TEXT DEFAULT 1.10` | The spelling that the error gives |
| A new key whose default calls a function that SQLite lacks, such as `gen_random_uuid()` | The key from the client, or that call in the `INSERT` |
| A schema file that changes only the case of a default in double quotes | The live default, or a new column |
| A write whose pages would not fit on the disk | Smaller transactions |
| DDL that changes or takes away the type of time, UUID or boolean of a column that a view compares with a constant | The same, with that view dropped first and created last |
| `import --replace` into a table with rows, if the file lacks its key and that is random or comes from the clock | An empty table, or a file with the key |
| An `exec` script whose `BEGIN` or `COMMIT` has further words | The bare word and a semicolon |
| PostgreSQL: a bare table name while `search_path` lacks `public` | `public.name` |
| PostgreSQL: `READ WRITE` or another isolation level after a query or in a savepoint | The same in `BEGIN` |
| PostgreSQL: `FOR UPDATE` in a read-only transaction, and `DISCARD ALL` in a block | A writable transaction, and `DISCARD ALL` by itself |
| PostgreSQL: under a lock, `ROLLBACK TO` across DDL that a statement has used, if a read followed | `ROLLBACK` |
| PostgreSQL: new views, checks, defaults and generated columns that SQLite would read otherwise | `SET meshrow.dialect = sqlite` first |
| PostgreSQL: in those, arithmetic beside `\|\|`, or a decimal that is joined to text or compared with a string | Parentheses, or SQLite's dialect |
| PostgreSQL: a new view with `concat_ws` of a boolean, a float or a `timestamptz`, with a quotient of `sign` or of `lag` with a default, or with arithmetic beside a function that is not translated | SQLite's dialect |
| PostgreSQL: a new view with `*` over a `USING` join whose shared columns are not the first | SQLite's dialect, or a list of the columns |
| PostgreSQL: in a new table, arithmetic on a decimal such as `0.1`, or a divisor that may be zero | Integers or a `DOUBLE PRECISION` column, and `nullif(divisor, 0)` |
| PostgreSQL: a new default whose digits would change, as in `TEXT DEFAULT 1.10` or `BIT(3) DEFAULT '001'` | A string, in a `TEXT` column |
| PostgreSQL: a new default that does not fill its `CHAR(n)` or fit its `VARCHAR(n)`, `JSON DEFAULT '1.0'`, and `DEFAULT 'Infinity'` | A value that the column keeps as it is |
| PostgreSQL: adding, dropping or renaming a column, if a view would then read other values | The same, with that view dropped first and created last |
| PostgreSQL: a new view that has both `public.t` and a `WITH` query named `t` | Another name for the `WITH` query |
| PostgreSQL: `CREATE TABLE t (LIKE …)`, and in a catalog query `format` with anything but `%s` | The columns themselves, and `quote_ident` |
| PostgreSQL: a new primary key of `INET`, `TIME` or another type that cannot be compared | `TEXT`, with one spelling for each value |
| PostgreSQL: a date or a timestamp for a `TIME` column or its like | A string such as `'09:00:00'` |
| PostgreSQL: an upsert that meets a row twice | Each key once |
| PostgreSQL: `LIKE` in a statement that is read as SQLite's, as for `ifnull` or `flag = 1` | `coalesce`, `flag = true` and `ILIKE`, or `SET meshrow.dialect = sqlite` |
| PostgreSQL: a negative `LIMIT` or `OFFSET`, except in `LIMIT -1 OFFSET n` | `LIMIT ALL` |
| PostgreSQL: a value of `lock_timeout` or `synchronous_commit` that PostgreSQL rejects | A valid one |
| PostgreSQL: in `COPY`, the characters of Big5 and GB18030 on which programs disagree | A file in UTF-8 |
| PostgreSQL: parentheses to a depth of over 2,500, or over 100 in a catalog query | Fewer |
| PostgreSQL: a name written `U&"…"` | The characters themselves |
| PostgreSQL: one array parameter both stored and after `ANY` | Two parameters |
| PostgreSQL: a binary array of floats, `bytea`, JSON, `timestamptz` or intervals as a value | Its text |
| PostgreSQL: four-byte integers in a binary `COPY` to `BIGINT` | Eight bytes |
| PostgreSQL: a time zone offset with days or seconds, or an unknown `DateStyle` | `INTERVAL '9 hours'`, and `ISO` |
| PostgreSQL: a setting of over 8 KiB, and in a catalog query a value of over 4 MiB or a pattern of over 4 KiB | A shorter one |
