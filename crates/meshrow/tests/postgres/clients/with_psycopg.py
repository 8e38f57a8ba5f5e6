"""Uses two nodes, whose URLs are the arguments, the way psycopg's users do."""

import sys
import threading
from datetime import UTC, date, datetime
from decimal import Decimal
from uuid import UUID

import psycopg
from psycopg import errors
from psycopg.rows import TupleRow
from psycopg.types.json import Jsonb

Connection = psycopg.Connection[TupleRow]
ENDLESS = (
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION SELECT i + 1 FROM n) SELECT max(i) FROM n"
)


def values_survive(conn: Connection) -> None:
    row = ("naïve'", -(2**63), 0.1, b"\x00\xff", True, {"a": [1]})
    insert = "INSERT INTO things (id, n, r, b, ok, doc) VALUES (%s, %s, %s, %s, %s, %s)"
    conn.execute(insert, (*row[:5], Jsonb(row[5])))
    select = "SELECT id, n, r, b, ok, doc FROM things WHERE id = %s"
    for binary in (False, True):
        for prepare in (False, True, True):
            cursor = conn.execute(select, row[:1], binary=binary, prepare=prepare)
            assert cursor.fetchall() == [row]
    with psycopg.ClientCursor(conn) as inlining:
        inlining.execute("SELECT %s, %s, %s", (b"\x00\\", "a\\'b", date(2030, 1, 2)))
        assert inlining.fetchone() == (b"\x00\\", "a\\'b", date(2030, 1, 2))

    moment = datetime(2030, 1, 2, 3, 4, 5, 600000, UTC)
    given = (moment, moment.date(), UUID(int=1), Decimal("1.25"), None)
    for query in ("SELECT %t, %t, %t, %t, %t", "SELECT %b, %b, %b, %b, %b"):
        for binary in (False, True):
            assert conn.execute(query, given, binary=binary).fetchone() == given
    conn.execute("SET meshrow.dialect = sqlite")
    mixed = conn.execute("SELECT 1, doc ->> '$.a[0]' FROM things UNION SELECT 2.5, 2")
    assert mixed.fetchall() == [(1.0, 1), (2.5, 2)]
    conn.execute("RESET meshrow.dialect")
    conn.commit()


def the_tutorial_runs(conn: Connection) -> None:
    conn.execute("DROP TABLE IF EXISTS test")
    conn.execute("CREATE TABLE test (id INTEGER PRIMARY KEY, data TEXT)")
    with conn.cursor() as cursor:
        cursor.executemany("INSERT INTO test VALUES (%s, 'x')", [(1,), (2,)])
        conn.commit()
        rows = [(n, str(n)) for n in range(3, 2001)]
        cursor.executemany("INSERT INTO test VALUES (%s, %s)", rows)
        assert cursor.rowcount == len(rows)
    try:
        with conn.transaction():
            conn.execute("DELETE FROM test WHERE id = 2")
            conn.execute("INSERT INTO test VALUES (1, 'again')")
        raise AssertionError("a duplicate key was accepted")
    except errors.UniqueViolation:
        pass
    conn.commit()
    assert conn.execute("SELECT count(*) FROM test").fetchone() == (2000,)
    assert sum(1 for _ in conn.cursor().stream("SELECT * FROM test")) == 2000
    conn.rollback()


def a_token_carries_a_write(conn: Connection, far: Connection) -> None:
    conn.execute("SET LOCAL meshrow.strict = on")
    conn.execute("UPDATE accounts SET balance = %(to)s", {"to": 5})
    conn.commit()
    token = conn.info.parameter_status("meshrow.token")
    far.execute("SELECT set_config('meshrow.after', %s, false)", (token,))
    assert far.execute("SELECT total FROM total").fetchone() == (10,)


def a_query_is_cancelled(conn: Connection) -> None:
    done = threading.Event()

    def cancel() -> None:
        while not done.wait(0.1):
            conn.cancel_safe()

    threading.Thread(target=cancel).start()
    try:
        conn.execute(ENDLESS)
    except errors.QueryCanceled as error:
        assert "user request" in str(error)
    finally:
        done.set()
    conn.rollback()


def main() -> None:
    with (
        psycopg.connect(sys.argv[1]) as conn,
        psycopg.connect(sys.argv[2], autocommit=True) as far,
    ):
        values_survive(conn)
        the_tutorial_runs(conn)
        a_token_carries_a_write(conn, far)
        a_query_is_cancelled(conn)


if __name__ == "__main__":
    main()
