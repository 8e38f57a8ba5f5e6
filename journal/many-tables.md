# Thousands of tables

**In short.** Beside 1,900 tables, a small transaction could take seconds. A small write now costs up to 1.35 times what it does beside ten, and a slow one 80 ms more. A schema change still costs time in the size of the schema, since every connection must parse all of it again.

## The problem

A stress test found that an update of 72 ms took 5.2 s beside 1,900 tables, and that one `CREATE TABLE` stalled 64 sessions for 1.9 s beside 500. We followed the profile from there.

| Cost | Remedy |
|---|---|
| Each workspace, fork and start made three triggers for every table, and each took a scan of those so far | A table gets them when a client's statement first writes to it on that connection |
| Compiling any write walks all temporary triggers | Only the last 256 tables keep theirs |
| Plans by key were all forgotten past 64 tables | Only tables with a copy for their checks count. The room for texts grows with the schema |
| A table's plan for the page editor took three scans of `sqlite_schema`, and an automatic index | One scan serves all tables until the schema changes |
| Each write by key set a flag on every table, twice | Only when the flag changes |
| A text was learnt only after SQLite had run it, which needs triggers | Once 256 tables have those, the writer learns first |
| A workspace's second connection parsed the schema, only to count the file's pages | It reads the count from the header |
| Each workspace parsed the catalog's JSON, and made every table's layout | They share one schema, found by the hash of that text |
| Planning a change built the schema in memory, with a scan for each object | The list of objects is emptied after each 64, and filled at the end |
| Trying a new table ended in a rollback, after which SQLite parsed all the others again | It is tried in an empty database |

## Triggers that come late

A write without its triggers would reach no peer. Three things prevent that.

1. The table comes from SQLite's authorizer, and not from the statement's text. A statement that compiled without triggers is compiled again, since SQLite takes shortcuts then.
2. A rollback can remove triggers that were made in its transaction. So until they have been made outside any, each statement on that table first runs `CREATE TRIGGER IF NOT EXISTS`.
3. A statement that has changed rows, of which no trigger passed any, fails.

Such a rollback also has SQLite parse the whole schema again. The triggers are therefore made again between transactions, so that a client whose writes keep failing pays for it only once.

The store's own statements now often run with no triggers, where they had empty ones. SQLite then keeps no journal for a statement on one row. That could matter only if an index in use failed on a row that it already has, and [such an index is suspended](poison.md).

| Not built | Why |
|---|---|
| SQLite's pre-update hook | It would need no setup at all, but it cannot fail a statement |
| Make SQLite's lists quicker | A workspace would still compile 6,000 triggers |
| Keep all triggers once made | We had this first. `sqlite3TriggerList` was then 15% of the profile while 1,900 tables were learnt |

## Result

`cargo bench --bench stalls -- tables` ran twice on three cores of a busy machine, without link-time optimisation.

| | 10 tables | 1,980 tables |
|---|---|---|
| CPU for a transaction of 8 rows by key, µs | 421; 377 | 600; 629 |
| For one row through SQLite, µs | 349; 303 | 249; 407 |
| An update that scans 500,000 rows, ms | 133; 128 | 174; 183 |
| A PostgreSQL block at the median, ms | 3.5; 3.8 | 3.0; 3.5 |
| Its p99 beside schema changes, ms | 22; 24 | **363; 347** |
| A `CREATE TABLE`, ms | 20; 9 | **587; 628** |
| Memory, MB | 44; 47 | **258; 264** |

With only the first and third remedies, 1,000 tables took 254 ms for that update, 585 for a `CREATE TABLE`, and 266 MB. The others were not timed apart.

Those runs came before the listing was shared, and before learning ahead. **They hid a stall,** since the benchmark warms its plans first. The stress test offers 250 transactions a second at once, on tables drawn from 1,900.

| With | Its transactions' p50, p99 and longest, ms |
|---|---|
| 10 tables | 1, 5, 11 |
| Late triggers, and plans that stay | 4,142; 12,175; 12,467 |
| And triggers for only 256 tables, and one scan for each plan | 1,610; 8,658; 8,975 |
| And one listing, and learning ahead | 2, 18, 47 |

Its verdict passed all three, because it judges only the rate over 20 s.

Three more runs of the benchmark had all the remedies, at 02f52cc3.

| | 10 tables | 1,980 tables |
|---|---|---|
| CPU for a transaction of 8 rows by key, µs | 477 to 490 | 581 to 642 |
| For one row through SQLite, µs | 339 to 394 | 360 to 369 |
| The update that scans, ms | 115 to 124 | **193 to 205** |
| A block's p99 beside schema changes, ms | 19 to 21 | **247 to 307** |
| A `CREATE TABLE`, ms | 8 to 12 | **439 to 523** |

## What is left

- After a schema change, each reader and workspace parses the whole schema, which takes tens of milliseconds and some megabytes at 2,000 tables. Sessions wait for that. SQLite cannot parse a part of its schema, or share one between connections. A change could keep workspaces whose tables it does not touch, by running it on them.
- A schema change also forgets every plan by key and every editor's plan. Each table's next write must make them again.
- A slow write opens two workspaces. The first could come from a pool.
- More than 64 tables with checks or generated columns, all written by key, still make the node forget its plans.
