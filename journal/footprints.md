# What a statement touches comes from SQLite

## The problem

Three readers of a statement's words decided whether it used a linearizable table, and five places in the PostgreSQL session decided whether to wait for the leader. Naming too many tables had been harmless until names chose the route. Independent tests, run by models, then found lost updates, old reads, and plain writes that needed a majority.

## Options for the tables

These were weighed by reading, and only the last was built.

| Option | Verdict |
|---|---|
| A better reader of words | It would have to agree with SQLite on `WITH`, aliases and quoting. The one that existed took `WITH t AS …` for the table |
| SQLite's authorizer | It misses a table that is read only through `USING` |
| A schema in which those tables are broken views, as for grants | It tells of one table only, and not whether that is written |
| The b-trees that the compiled program opens, from `EXPLAIN` | Chosen. It sees through views, and the authorizer gives the written table |

Words still filter first. A statement that has no word of a linearizable table's name, or of a view over one, is not compiled. The others are compiled once on an empty copy of the schema, and the last 512 of up to 8 KiB are remembered.

SQLite has no locking clause, so the translator says which items of `FROM` one takes. In SQLite's dialect it takes every table of its statement.

## The route

`Touch::route` is the one rule. It takes the most that the work does with linearizable tables, how new the rows must be, and whether the run commits.

A block that only locks does not go to the leader. It waits for every acknowledged claim and checks on its own node, which gives the same verdict and needs no right to write.

Several statements that come together without `BEGIN` used to wait if they were rehearsed, and not if they went straight to the writer. Now neither waits, as the manual says.

## Cost

These are the best of 40 runs of 50 statements, in the optimised test profile on a busy machine. A schema with no linearizable table pays none of it.

| Statement | Time to find its route |
|---|---|
| A one-row write that names no such table | 0.3 µs |
| A write to one, with a text that was seen before | 0.2 µs |
| The same with a new text | 25 µs |

The CPU time of whole requests varied twofold between runs of one build on that machine, and so showed nothing.

The aim was less code, and it was missed. These are the lines of the functions concerned, without comments:

| | Before | After |
|---|---|---|
| The rules that choose a route | 101 | 79 |
| The [write path](one-write-path.md), from request to reply | 217 | 249 |
| Withdrawing a request, and charging one that was dropped | 0 | 30 |
| Asking SQLite and the translator for the tables | 0 | 78 |
