# Common tools

**In short.** Common drivers and ORMs failed on the PostgreSQL port, and one got a wrong value. We mended most of what they met. `SERIAL` stays refused, since two nodes would give out the same number.

We ran each tool against PostgreSQL 15 and against a node, and compared what it printed.

## What was wrong

| Found with | Fault | Now |
|---|---|---|
| pgx | An `INET` made over HTTP was sent as `text`. Scanned into a `net.IP`, `10.0.0.1` became eight bytes of ASCII, with no error | Addresses, times of day and arrays have their type wherever they were made |
| Knex | Inside `BEGIN`, a write to a table with a generated column always failed with `40001`. The first run dropped the rows that check the generated value, and the commit's run hashed them | Both leave them out |
| Knex, Alembic | Both write their own table between migrations, and `ALTER` could not follow a write | It can, if it leaves alone what the transaction has used |
| SQLAlchemy, Django | No cursors | [Below](#cursors) |
| Knex, Django, Sequelize | Several changes in one `ALTER TABLE`, `CASCADE`, `USING`, `varchar_pattern_ops` | Translated |
| Django | A dropped column did not take its indexes with it | It does |
| TypeORM, Drizzle | A default of `now()` came back as `CURRENT_TIMESTAMP`, so each run found a difference | The stored word's case keeps the spelling |
| Drizzle | `LATERAL`, `DISTINCT ON`, `json_agg` | Translated |

We had guessed that only columns made on the port needed PostgreSQL's types. But a schema file is the usual way to make a table. Nothing in the mark protected an address anyway, since HTTP stores any text
in either kind. An `INTEGER` is different: made elsewhere it holds 64 bits, so it is a `bigint`, which JavaScript drivers give as a string. Choosing the type by the values would make one query's type vary, and we did not.

## `SERIAL`

| Option | Verdict |
|---|---|
| The greatest key plus one | Two nodes pick one number, and their rows merge in silence |
| Time and random bits | Needs 64 bits, and Knex's column has 32. With microseconds and 12 random bits, 6,000 inserts a second collide every four minutes |
| A stride for each member | 32 bits over 3,000 members and all their successors leave few rows each, and a disk that was rolled back gives its numbers again. Numbers would not follow the order of inserts, by which Knex sorts |
| Blocks by decree | Right, and the one to build for `BIGSERIAL` if users need it. A cut-off node would run out and refuse inserts, and the order is lost too |
| Refuse, and show a table that works | Chosen |

Knex only sorts by that column. A generated column of the batch and the name sorts in the order in which it runs migrations. `now()` failed as a key, since a batch is one transaction.

Advisory locks stay refused. One that held only on its own node would let two deployments migrate at once, each believing itself alone.

## Cursors

A cursor that steps SQLite would hold a read open for as long as its client likes, and the WAL would grow. The port already spools large results to a file, so `DECLARE` runs the query and `FETCH` slices that file.
The first row comes later than in PostgreSQL.

## Times

Medians of three, in ms, with psycopg and 500,000 rows, on twelve cores of a busy machine:

| | PostgreSQL 15 | A node |
|---|---|---|
| A cursor of ten rows | 0.8 | 0.5 |
| A cursor of all rows: the first thousand; all; all in binary | 1.4; 388; 379 | 261; 390; 528 |
| `LATERAL` with `json_agg`, for 1,000 outer rows | 591 | 46 |
| `DISTINCT ON` | 290 | 679 |
| `unnest` of two arrays of 100,000 | 341 | 665 |
| A scan with `tags @> '{3}'` | 92 | 2,455 |
| SQLAlchemy reflects one table; 301 | 22; 580 | 22; 1,207 |
| 600 statements of DDL in one transaction, one run | 510 | 4,750 |

The scan was the worst. Each row's array was normalised, turned into JSON and parsed again. Parsing it once took three alternate runs from 2,090 to 2,220 ms to 710 to 776.
The DDL is now the worst. Each statement looks at the whole schema in several places, and no one of them took over a quarter.

## The differential test

It now has the new operators, `LATERAL` and `DISTINCT ON`. In 50,000 queries and writes (seeds 21 and 22) none got other rows than PostgreSQL's, and nine were answered where PostgreSQL fails. Eight compared a `varchar[]` with a `text[]`,
which are one type here, and the manual says so. One was a float too small to hold, which is now an error.

## Kubernetes

An init container that founds the fleet on pod 0 would found a second fleet when that pod loses its volume. So founding is a job that runs once, and pods only join.

No container engine was at hand. Kubernetes 1.34's API server and controllers made pods from the manifests, under the `restricted` policy. We ran those pods' arguments and variables as user 7480, each in its own network and mount
namespaces, with a new address and an empty `/dev/shm` at each start, and a hosts file for DNS. Beside a writer we restarted them in turn, killed all three, emptied pod 0, and grew to five and shrank again. No acknowledged row was lost.

Later, Buildah 1.28 built the Dockerfile's last stage with `--isolation chroot`. No registry was in reach, so a minimal Debian 12 from `mmdebstrap` stood in for the base image, and a program built outside for the first stage.
In that image a node ran as user 7480, founded a fleet in the volume's folder, stopped with status 0 and started again. We sent it no SQL.

## Not done

The next thing to build is `BIGSERIAL`, at which several tools' own tables stop.

- Debian and conda-forge have no Grafana, so the dashboard has not been opened in one.
- Regular expressions on users' tables, the order of `jsonb` and `statement_timestamp()` are refused. Django uses them for `__regex`, `distinct()` beside a JSON field and `Now()`.
- Prisma and sqlx were not tried. Both take an advisory lock to migrate, which each can be told not to.
- `pg_dump` reads much of the catalog that we lack. `meshrow dump` does its job.
