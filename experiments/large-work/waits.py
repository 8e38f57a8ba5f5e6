#!/usr/bin/env python3
"""Prints how long small writes wait beside each kind of slow work, on its own node and on a peer.

Usage: waits.py PROGRAM DIRECTORY FIRST_PORT [CASE...]
"""

import http.client
import json
import random
import subprocess
import sys
import tempfile
import threading
import time

ROWS = 400_000
NUMBERS = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {})"
COUNT = "INSERT INTO counts VALUES ('writes', 1) ON CONFLICT DO UPDATE SET n = n + 1"
BY_KEY = [
    "UPDATE t SET a = a + 1 WHERE k = {key}",
    "REPLACE INTO t (k, a) VALUES (-{key}, 1)",
]
SOME = f"k BETWEEN 1 AND {ROWS // 2}"
# For each: where it is sent, its statements, and those of the small writes, whose keys it leaves alone.
CASES: dict[str, tuple[str, list[str], list[str]]] = {
    "row-wise": ("transactions", ["UPDATE t SET a = a + 1"], BY_KEY),
    "subquery": (
        "transactions",
        [f"DELETE FROM t WHERE k IN (SELECT k FROM t WHERE {SOME})"],
        BY_KEY,
    ),
    "refresh": (
        "transactions",
        [
            f"DELETE FROM t WHERE {SOME}",
            NUMBERS.format(ROWS // 2) + " INSERT INTO t (k, a) SELECT i, i FROM n",
        ],
        BY_KEY,
    ),
    "counter": ("transactions", ["UPDATE t SET a = a + 1", COUNT], [COUNT]),
    "second": (
        "transactions",
        ["UPDATE t SET a = a + 1"],
        ["UPDATE counts SET n = n + (hex(zeroblob(5000)) LIKE '0%')"],
    ),
    "same-rows": (
        "transactions",
        ["UPDATE t SET a = a - (SELECT min(a) FROM t)"],
        BY_KEY,
    ),
    "compact": (
        "transactions",
        ["UPDATE t SET a = k * 7919 % 60000 WHERE k BETWEEN 1 AND 60000"],
        BY_KEY,
    ),
    "index": ("migrations", ["CREATE INDEX by_pad ON t (pad)"], BY_KEY),
    "index-in-block": (
        "psql",
        ["CREATE INDEX by_pad ON t (pad)", "UPDATE counts SET n = 0"],
        BY_KEY,
    ),
    "drop-column": ("migrations", ["ALTER TABLE t DROP COLUMN pad"], BY_KEY),
    "replace-index": (
        "migrations",
        ["DROP INDEX by_a", "CREATE INDEX by_a ON t (a, pad)"],
        BY_KEY,
    ),
}


def post(port: int, path: str, statements: list[str]) -> None:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=100)
    connection.request(
        "POST",
        "/v1/" + path,
        json.dumps(statements),
        {"content-type": "application/json"},
    )
    reply = connection.getresponse()
    body = reply.read()
    connection.close()
    if reply.status != 200:
        raise OSError(f"{statements}: {body!r}")


def write_small(
    port: int, statements: list[str], stop: threading.Event, waits: list[float]
) -> None:
    while not stop.wait(0.01):
        key, began = random.randrange(ROWS // 2 + 1, ROWS), time.monotonic()
        post(port, "transactions", [sql.format(key=key) for sql in statements])
        waits.append(time.monotonic() - began)


def fill(port: int) -> None:
    schema = [
        "CREATE TABLE t (k INTEGER PRIMARY KEY, a INTEGER, pad TEXT)",
        "CREATE INDEX by_a ON t (a)",
        "CREATE TABLE IF NOT EXISTS counts (name TEXT PRIMARY KEY, n INTEGER)",
    ]
    post(port, "migrations", ["DROP TABLE IF EXISTS t", *schema])
    rows = (
        NUMBERS.format(ROWS)
        + " INSERT INTO t SELECT i, random() % 99999, hex(randomblob(40)) FROM n"
    )
    post(port, "transactions?strict=true&timeout=60", [rows, COUNT])


def run(port: int, name: str) -> None:
    (path, slow, small), stop = CASES[name], threading.Event()
    fill(port)
    waits: list[list[float]] = [[], []]
    threads = [
        threading.Thread(
            target=write_small, args=(port + 3 * at, small, stop, waits[at])
        )
        for at in (0, 1)
    ]
    for thread in threads:
        thread.start()
    time.sleep(0.5)
    began = time.monotonic()
    try:
        if path == "psql":
            subprocess.run(
                ["psql", "-qh", "127.0.0.1", "-p", str(port + 2), "-c", ";".join(slow)],
                check=True,
            )
        else:
            post(port, path, slow)
        took = time.monotonic() - began
        post(port, "transactions?strict=true&timeout=60", [COUNT])
    finally:
        stop.set()
    everywhere = time.monotonic() - began
    for thread in threads:
        thread.join()
    own, peer = (1000 * max(each) for each in waits)
    print(
        f"{name:15} {took:4.1f} s, everywhere {everywhere:4.1f}; waits {own:5.0f} ms, on a peer {peer:4.0f}"
    )


def main() -> None:
    program, parent, port, *names = sys.argv[1:]
    with tempfile.TemporaryDirectory(dir=parent) as directory:
        command = [
            program,
            "fleet",
            "up",
            "--dir",
            directory,
            "--nodes",
            "3",
            "--regions",
            "1",
            "--port",
            port,
        ]
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        ) as fleet:
            try:
                # It prints its first line once all nodes answer.
                assert fleet.stdout and fleet.stdout.readline()
                for name in names or CASES:
                    run(int(port), name)
            finally:
                fleet.terminate()


if __name__ == "__main__":
    main()
