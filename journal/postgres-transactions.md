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
| A private connection whose changes stay in its page cache | Rejected on reasoning: it needs a faked write lock, SQLite's rollback then edits the shared WAL index, and an idle client pins the WAL |
| Keep each statement's row effects and commit those | Rejected on reasoning: `SET n = n + 1` would either lose updates or conflict whenever two clients overlap |
| **Rehearse and replay** | Chosen |

The session keeps its statements, each with a hash of the result that the client saw. For a new statement the
writer runs the list in a savepoint and takes it back. `COMMIT` runs the list for good, and fails with `40001` if
a hash differs. Between statements the client holds nothing.

Replay must be repeatable, and the key that we recommend is random. So each statement carries a seed and a time.
`random()` and `randomblob()` are replaced on our connections, and the clock is pinned in the file layer, which
all of SQLite's date functions ask.

## Its cost
Replay makes a transaction cost the square of its length. So a write that names whole keys is first rehearsed
alone, and that result stands if it met none of the transaction's rows. The commit checks every result anyway, so
a mistake in this shortcut could cause a `40001`, never a wrong commit.

Seconds for one transaction of N single-row updates from psycopg, three runs, 500,000 rows, on a machine whose 32
cores were oversubscribed five times:

| N | Always replayed | With the shortcut | Holding the writer (Corrosion) |
|---|---|---|---|
| 10 | 0.002 | 0.002 to 0.007 | 0.003 to 0.006 |
| 100 | 0.11 to 0.12 | 0.02 | 0.03 to 0.05 |
| 1,000 | 14 to 16 | 0.12 to 0.18 | 0.32 to 0.33 |
| 10,000 | not run | 2.0 to 2.5 | 4.1 to 5.5 |
| Another client's update, beside one idle for 5 s (one run) | | 0.004 | 5.03 |

The first column is still what a transaction pays if it does not use whole keys, or reads a table after each
write to it. Each replay takes its turn with replication, like any write.

With 200 transactions left open on one node of six, and 300 short ones a second beside them, 1,000 row changes a
second had a p99 lag of 143 to 161 ms in the seconds without a fault (one run; the floor was 112 ms).

## Which reads must hold at the commit
Checking every read is serializable, but pgbench-style clients, which never retry, would then fail under the
default level. Checking none would let `UPDATE counter …; SELECT n` give two clients the same number, which a row
lock prevents in PostgreSQL. So `READ COMMITTED` checks `FOR UPDATE`, and reads of tables that the transaction has
updated.

## What went wrong
- We asked SQLite's authorizer which tables a read uses. It misses a table that is reached only through `USING`,
  and spells others as the query did, so such a read would have skipped the transaction's own writes. Names in the
  text decide now.
- Types taken from a result's values can differ between runs, and JDBC asks for them only once. A statement now
  keeps the types that its client was told.

## Point reads
The session loop is ours and only the encoding is pgwire's, because one message of look-ahead tells whether a
write stands alone, and lets values decide a portal's types. In the simple protocol, turning `WHERE id = 7` into a
parameter cut the node's CPU for a read from 67–79 µs to 45–46 µs, since every key had been a new compilation.
