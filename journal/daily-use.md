# An ordinary application's statements and files

**In short.** We timed fifty everyday operations against PostgreSQL, and the command line against 0.3.0. Reading JSON, times and UUIDs was up to 26 times slower than in PostgreSQL, and a large insert had become slower than in 0.3.0. Reads are now two to three times quicker, and the insert is level again. `meshrow import` also takes CSV and JSON.

## Against PostgreSQL

One node and PostgreSQL 15 had their files in memory, on a busy Xeon. The table had 141,500 rows with a UUID, two timestamps, a `jsonb` and three indexes. The client was psycopg. These are single runs, in ms, and such runs differed by up to half.

| | PostgreSQL | Before | After | Change |
|---|---|---|---|---|
| `SELECT *` | 457 | 2,091 | 596 | A value that is plainly in its stored form is not parsed and printed again |
| `COPY TO` | 585 | 2,253 | 937 | The same |
| A scan with `->>` | 72 | 1,112 | 404 | The same, and members are found without building a map |
| A scan with `@>` | 74 | 1,917 | 806 | The same, and strings are borrowed |
| Five inserts of 1,000 rows | 545 | 2,025 | 1,086 | The time is no longer their last parameter. SQLite searched a list for each one that followed it |
| `executemany` of 5,000 inserts | 366 | 1,947 | 790 to 1,924 | [By key](expressions-by-key.md). These runs came before the fix for pauses |

No answer differed. A separate comparison of writes found that PostgreSQL prints a `real` of 3e10 as `3.0000001e+10`, and now Meshrow does too.

Still slow: JSON operators copy the document for each call, and `DISTINCT ON` took 897 ms against 134.

## Against 0.3.0

An insert of 200,000 rows with `DEFAULT CURRENT_TIMESTAMP` took 4.2 and 4.4 s, where 0.3.0 took 2.1 to 2.6. It should have [run as a query](large-work.md). But its rewritten text had two `WITH` clauses, so that failed, and it ran as SQL with no sign. Any default but a literal did the same. It now takes 2.0 s, in one run.

Constraints of typed columns are now also checked without SQLite. We did not time that by itself.

An update of 20,000 rows still takes 500 ms against 300. The writer spends over 100 ms on it before it finds it slow.

## CSV and JSON

| Option | Verdict |
|---|---|
| Leave them to `COPY` | It needs psql and the PostgreSQL port, and takes no JSON |
| Guess a new table's types and key | A wrong guess changes data |
| **Fill a table that exists, through a private SQLite file** | Chosen. All of the import's checks then apply before anything is written |

An independent test found three faults in the first version, all silent. A quote inside a value began a quotation, as it does in `COPY`, and swallowed the next rows. `--replace` reset values that a JSON object lacked. And a blob from `meshrow query --format csv` came back as its text.

`SERIAL` stays refused. Nodes that are cut off would give one number to two rows, which would then merge.
