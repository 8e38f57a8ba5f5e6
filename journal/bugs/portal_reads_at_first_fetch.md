# A driver's cursor read the table at its first fetch

**Found by** an independent test of the PostgreSQL port and its clients, run by a model.

**How it showed.** An asyncpg client opened a cursor, deleted the table's rows, and inserted what the cursor gave. It gave nothing, so an empty table was committed. A portal also outlived `ROLLBACK TO`, and `COMMIT; BEGIN` in one query string.

**Cause.** `Bind` only stored the values, and the query ran at `Execute`. PostgreSQL takes a query's snapshot at `Bind`. Portals were closed only when the session was next idle.

**Fix.** A bound query runs before any next message that does not describe, run or end its portal. Its error waits for `Execute`. Portals are numbered among the transaction's cursors, and close with their savepoint, their transaction, `CLOSE ALL` and `DISCARD ALL`.

**Cost.** A query that is bound and left open runs even if nobody fetches from it. `Bind` followed by `Execute` does the same work as before.

**Test.** `crates/meshrow/tests/postgres/portals.rs`.
