# BEGIN … COMMIT without holding the writer

## Problem
A PostgreSQL client sends a transaction one statement at a time, and reads each result before it sends the next.
A node has one SQLite writer, which also applies every peer's writes. If the client holds that writer, its pauses
become the whole fleet's lag on that node. We saw it in Corrosion: beside a transaction left idle for 5 s,
another client's one-row update took 5.03 s. Drivers make this common, since psycopg opens a transaction unasked.

## Options
| Option | Outcome |
|---|---|
| Hold the writer, with an idle timeout | Holding it is measured below, in Corrosion. A timeout short enough for a 50 ms lag budget would break any person at psql, and a busy client still holds the writer for all its round trips |
| Buffer writes and answer blindly | Rejected on reasoning: row counts, `RETURNING`, constraint errors and reads of one's own writes would be lies |
| Keep each statement's row effects and commit those | Rejected on reasoning: `SET n = n + 1` would either lose updates or conflict whenever two clients overlap |
| Rehearse the whole list on the writer for each statement, and take it back | Built first. It costs the square of the length, unless writes name whole keys |
| **Rehearse in a private view, and replay once at the commit** | Chosen |

The session keeps its statements, each with a hash of the result that the client saw. They run in a
[workspace](slow-statements.md), which nobody else sees. `COMMIT` has the writer run the list for good, and fails with
`40001` if a hash differs. The list is the truth, and the workspace only a cache of it: it can be dropped at any time, and
is after about 5 s, so that an idle client cannot pin the write-ahead log.

Replay must be repeatable, and the key that we recommend is random. So each statement carries a seed and a time.
`random()` and `randomblob()` are replaced on our connections, and the clock is pinned in the file layer, which
all of SQLite's date functions ask.

## Following others' commits
`READ COMMITTED` must see each new commit, and under load there is one before every statement. Beginning again each time
would bring the square back. So the workspace follows the feed that live queries use, and copies the rows that each commit
names from the file. It copies rows and not effects, because an effect may have lost a conflict. It begins again only if
one of those rows is the transaction's own, or if that is cheaper.

## Its cost
Seconds for one transaction of N updates from `psql -f`, on 500,000 rows, with 0.04 to 0.06 s for psql to start. Each is the
range of three runs, on six cores of a busy machine.

| N | By an index, on the writer | In a workspace | By key and read back, on the writer | In a workspace |
|---|---|---|---|---|
| 10 | 0.07 | 0.06 | 0.04 | 0.06 |
| 100 | 0.13 to 0.17 | 0.08 to 0.10 | 0.11 to 0.15 | 0.11 to 0.12 |
| 1,000 | 10.4 to 11.4 | 0.37 to 0.46 | 8.2 to 9.1 | 0.42 to 0.67 |
| 10,000 | not run | 2.8 to 3.3 | not run | 2.6 to 3.6 |
| 100,000 | not run | 21 to 28 | not run | 35 (one run) |

Updates by key alone had a shortcut on the writer, and are no quicker now: 0.18 to 0.20 s for 1,000 then, and 0.22 to 0.23 s.
The shortcut, and the analysis of statements that it needed, are gone. Corrosion holds its writer, and took 0.32 s for 1,000
and 4.1 to 5.5 s for 10,000 from psycopg, in an earlier comparison.

While rehearsals still ran on the writer, with 200 transactions left open on one node of six, and 300 short ones a second beside them, 1,000 row changes a
second had a p99 lag of 143 to 161 ms in the seconds without a fault (one run; the floor was 112 ms).

## Which reads must hold at the commit
Checking every read is serializable, but pgbench-style clients, which never retry, would then fail under the
default level. Checking none would let `UPDATE counter …; SELECT n` give two clients the same number, which a row
lock prevents in PostgreSQL. So `READ COMMITTED` checks `FOR UPDATE`, and reads of tables that the transaction has
updated.

That was not enough, in two ways, both found by staging and not by random tests.

- The hash covered a write's row count, so `DELETE … WHERE id = (SELECT min(id) …)` deleted another row at the commit than the client had
  seen go. It now covers the keys too. It leaves out the values, and whether an upsert inserted or updated, since counters must not conflict.
- A lock protects more than its row. Four sessions locked a parent, counted its children and inserted one under a quota of one, and all
  four succeeded. After `FOR UPDATE` every read is now checked. Programs also lock by updating the parent, but most updates are not meant as
  locks, and checking every read after one would fail ordinary transactions that read a busy table. So those reads are kept aside. The
  commit first runs without them, on condition that the row versions show no other write to the updated rows since the first update.
  Only if that fails does it run again with the reads. We considered a table of recently locked keys, but the versions already are one.
  They do not record `FOR UPDATE`, so a session that locks by updating does not notice one that only locked by reading.

## What went wrong
- On SIGTERM a session sent `57P01` between a committed `Execute` and its `Sync`, and drivers reported the stored insert as failed: 4 of 18.
  The same could happen to any error after the commit, such as a result that was too large. The session now remembers that it has
  committed, finishes the exchange, and turns such an error into `40003`.
- `ROLLBACK TO` dropped the savepoint's statements from the list, and so `SERIALIZABLE` forgot what they had shown. They now
  stay between two marks, and the replay runs, checks and undoes them. A broken constraint is such a result too.
- A query string ran its trailing writes with the commit, and rehearsed the rest. One that had a slow `SELECT … FOR UPDATE`
  after a contended write failed 219 times in a row. Reads that the commit would repeat anyway now run with it, once.
- We asked SQLite's authorizer which tables a read uses. It misses a table that is reached only through `USING`,
  and spells others as the query did, so such a read would have skipped the transaction's own writes. Names in the
  text decide now.
- Types taken from a result's values can differ between runs, and JDBC asks for them only once. A statement now
  keeps the types that its client was told.

## COPY
`COPY FROM` is one `INSERT` in the list, which runs for each record. The data stays as it came, in a temporary file, and is
parsed again for each replay: a million rows as values would pass the node's memory target. We parse CSV ourselves, since
`NULL` and `""` differ only by their quotes.

Of 69 ways to save one CSV file, none was misread. Eight ordinary ones were refused. Three of those can mean only one thing,
and are now taken. Taking them let a fourth through, with a space after each comma, and stored the spaces as PostgreSQL would.
So a header like that is now refused. The other four have another delimiter or other columns, and get an error that says which.

## Point reads
The session loop is ours and only the encoding is pgwire's, because one message of look-ahead tells whether a
write stands alone, and lets values decide a portal's types. In the simple protocol, turning `WHERE id = 7` into a
parameter cut the node's CPU for a read from 67–79 µs to 45–46 µs, since every key had been a new compilation.

## Appendix: the rules in detail

The manual gives the ordinary case. These are the exact rules and limits, as of commit 93108e8.

### Transactions

`BEGIN … COMMIT`, savepoints and `READ ONLY` work. Statements that are sent together outside `BEGIN` are one
transaction too, with their reads and their `SET`s. An open transaction holds no lock, so an idle or dead client delays nobody.

Your statements see your own writes, and others see nothing before the commit. At `COMMIT` the node runs the
statements again, as one write, and checks that they still give the results that you relied on. If one does
not, nothing is written and you get `40001`: run the transaction again.

| Level | Reads see | Checked at the commit |
|---|---|---|
| `READ COMMITTED`, the default | What is committed when each starts | Which rows each write changed, any values that it took from other rows, and its `RETURNING` rows; `SELECT … FOR UPDATE` and every read after it; reads of a table that you have updated |
| `REPEATABLE READ`, `SERIALIZABLE`, `BEGIN IMMEDIATE` | One moment | Every result |

These levels hold among the clients of **one node**. Writes on different nodes merge as always.

- Concurrent `SET n = n + 1` loses nothing and does not conflict.
- Writing a row works as a lock on it. If another transaction writes that row, or commits after a `FOR UPDATE` on its table, all that you read afterwards is checked too.
- A locking read is checked even if the transaction changes nothing. An upsert counts as one if its `WHERE` may have left a row alone.
- A transaction in one query string, with only `SELECT` between its writes, gets no `40001` for a conflict. The node runs it again by itself.
- A serializable transaction keeps its snapshot for 5 s, or until it writes. After that it goes on while what it has read stays unchanged.
- What you saw in a savepoint that you rolled back, errors included, is still checked if the transaction is serializable or held a lock before.
- `now()` is the transaction's start. Random values that you were shown, such as a generated key, are the ones committed.
- A slow statement ends with `40001` as soon as its transaction can no longer commit.

Until the commit, statements run on a private view of the database. The node runs them all again when another commit changes one of your rows, after a `ROLLBACK TO` that undoes
a write, and every 5 s or so. It keeps 16 such views, and further transactions run again for each statement.

### With schema changes

DDL takes effect at the commit, together with up to 2 MiB of rows. More gives `54000`.

| Case | Error |
|---|---|
| A transaction that has written goes on to `ALTER` or `DROP` what it has used | `0A000` |
| A serializable transaction rolls back to before DDL that any statement has followed. So does one with a lock, if it has since read anything and used what the DDL changed | `0A000` |
| Another client renames, drops or replaces what your writes, DDL or checked reads named, or moves the columns of an insert that listed none | `40001` |
| You write to a table or view that was replaced after you read it. A plain read sees the new one | `40001` |
| A prepared statement's types have changed | `0A000`, on which drivers prepare it again |
