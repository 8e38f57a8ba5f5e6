# Dumps

**In short.** Users had no way to move a whole database in or out as SQL. `meshrow dump` now downloads a backup and writes that as a script, for SQLite or for PostgreSQL. `import` runs a script in a private SQLite file first, so a bad one writes nothing to the fleet.

## The problem

Data could leave only as a SQLite file or as one query's CSV, and the `.dump` of `sqlite3` could not come in: `exec` refuses a mix of DDL and rows, and one transaction
holds 2 MiB of rows beside DDL.

## One moment

| Source | Verdict |
|---|---|
| A query for each table | Not one moment |
| A new endpoint that holds a read open while the client takes rows | A slow reader, such as `psql` building an index, would grow the WAL until the node's writes stop |
| A backup, read by the command | Chosen. The node's part is short, checked by a checksum, and works against the last release |

The cost is room for one copy in `$TMPDIR`. Memory does not grow with the data.

## One file or two

We first meant to write one script that both databases load. A blob, an infinity and a boolean have no spelling that both read alike, so there are two formats.

## Reals for SQLite

SQLite 3.40 does not always round a decimal to the nearest real. The shortest digits can lie close to a tie, so we write 17, which never do. Past 10^±30 we multiply by powers of two,
which is exact. Of 100,000 random reals below 1,000, it misread the shortest digits of 5, and 17 digits of none. Of 99,948 of any size it misread 533 and 363.

## What PostgreSQL gets

SQLite lets any column hold any value, and HTTP does not enforce a `VARCHAR`'s length. So a first pass finds a type for each column that holds all its values. Refusing
instead would let one NUL keep a whole database from leaving.

Views, checks and generated columns are SQLite's text. `LIKE`, the order of NULL and `sum(n) / 2` would load without an error and answer differently. The port already has the
opposite test: it accepts DDL only if SQLite reads it as PostgreSQL does. The dump runs that test against a model of the tables as PostgreSQL will have them, and leaves out what fails.
The fleet's own schema would be the wrong model, since its `INTEGER` becomes a `bigint`, whose sum is a `numeric`.

A translator from SQLite's dialect to PostgreSQL's would keep more views. It would be a second translator, and we did not build it.

## Loading a script

`import` runs the script in a private SQLite file, and then imports that. Parsing `INSERT`s ourselves would have needed `replace()`, `unistr()` and whatever a later `sqlite3` writes.
This way nothing is sent before the whole script has run, and the checks of values apply. The script can attach no file, and its pragmas are ignored.

Saving two dumps again in 23 ways each found one silent fault: SQLite stops at a NUL, so the statement after one was skipped, and the import succeeded without its rows. A NUL is now an error.

## Times

A million rows of nine columns, with a time, a UUID, JSON and an index: 249 MB as a file. One run each, on twelve cores of a busy machine, in seconds of the command's own CPU. Ten rows take 10 to 30 ms in all.

| | First version | Now | Beside it |
|---|---|---|---|
| `dump` | 1.8 | 1.4, and 3.0 s in all, in 24 MB | `sqlite3`'s `.dump` of the backup: 3.3 |
| `dump --format postgres` | 5.2 | 2.7, and 4.2 s in all | `pg_dump` of those rows: 2.2 s in all |
| `sqlite3` loads our dump | 13.7 | 7.2 | It loads its own in 58.7 |
| `import` of our dump | 17.6 | 11.5, and 21 s in all | `import` of the file: 8.6, and 17 s in all |
| `import` of `sqlite3`'s dump | 23.4 | 26.5 | |

The first pass no longer parses a column that a constraint holds to its type. Our dump has 200 rows in each `INSERT`, and turns off the checks that its rows have already passed. A dump by `sqlite3` has one row in each,
so SQLite compiles the table's checks a million times. We left those on, since a script may be written by hand. Skipping the integrity check of the private file gained nothing that these runs can show.

## What differs after loading

`meshrow import` gets everything back from a dump, though [it refuses some tables of 0.1.0](../docs/known-issues.md#delays-and-refusals). SQLite 3.40 or later gets every row, and the command prints a note for each difference:

- If that SQLite might compute something else for a row, a generated column becomes an ordinary one with the node's values, and an index is left empty. A check that it cannot run is left out. Importing the loaded file brings them back.
- An older SQLite stores -0.0 as 0 in a `REAL` column.

With `--format postgres`, a dump is written for PostgreSQL 14 or later. That keeps every row too, but the schema can differ. The command prints a note for each difference, and `psql` warns of those that only loading can show:

- A column whose values do not fit its type gets a type that holds them all.
- A name of over 63 bytes is cut, and numbered so that it clashes with no other.
- A view, check, default, index or collation that PostgreSQL might read differently is left out. Such a generated column keeps its values.
- A key that is too long to index becomes a unique index on its hash. A key is left out only if two of its values would be one, as `1` and `'1'` are.

The dump fails if a row has more values than PostgreSQL can store in one, such as 1,100 integers. It prints a note if only loading can show whether a row fits.

Give that database the locale `C.UTF-8` if text must sort as it did.
