"""Writes a row of typed values with each psycopg, or checks that all rows read the same.

The arguments are a node's URL, and `write` or `read`.
"""

import sys
from datetime import datetime, timedelta, timezone
from uuid import UUID

import psycopg
import psycopg2
import psycopg2.extras
from psycopg.types.json import Jsonb

MOMENT = datetime(2027, 1, 5, 9, 0, 0, 250000, timezone(timedelta(hours=9)))
KEY = UUID("9598828724364587856451e415501559")
DOCUMENT = {"port": 80, "tags": ["é", None, 1.5]}
PLAIN = (MOMENT, MOMENT.replace(tzinfo=None), MOMENT.date(), KEY, True)
INSERT = "INSERT INTO typed VALUES (%s, %s, %s, %s, %s, %s, %s)"
SELECT = """SELECT at, wall, day, id, ok, doc FROM typed
    WHERE at = %s AND wall = %s AND day = %s AND id = %s AND ok = %s"""
WRITERS = 5


def main() -> None:
    psycopg2.extras.register_uuid()  # type: ignore[no-untyped-call]
    with psycopg.connect(sys.argv[1]) as new, psycopg2.connect(sys.argv[1]) as conn:
        old = conn.cursor()
        if sys.argv[2] == "write":
            old.execute(INSERT, ("psycopg2", *PLAIN, psycopg2.extras.Json(DOCUMENT)))
            new.execute(INSERT, ("psycopg", *PLAIN, Jsonb(DOCUMENT)))
            new.execute(INSERT.replace("%s", "%t"), ("text", *PLAIN, Jsonb(DOCUMENT)))
            return
        expected = [(*PLAIN, DOCUMENT)] * WRITERS
        old.execute("SET TIME ZONE 'America/New_York'")
        old.execute(SELECT, PLAIN)
        assert old.fetchall() == expected
        for binary in (False, True):
            assert new.execute(SELECT, PLAIN, binary=binary).fetchall() == expected
        listed = "SELECT count(*) FROM typed WHERE id = ANY(%s) AND at > %s - %s"
        given = ([KEY], MOMENT, timedelta(days=1, seconds=1))
        old.execute(listed, given)
        assert old.fetchone() == new.execute(listed, given).fetchone() == (WRITERS,)


if __name__ == "__main__":
    main()
