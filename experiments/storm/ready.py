#!/usr/bin/env python3
"""Times a start with full journals of patches: after a kill, and after a staged power cut.

ready.py PROGRAM DIR JOURNALS_MIB VALUE_BYTES
"""

import json
import os
import shutil
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

PROGRAM, DIR = sys.argv[1], Path(sys.argv[2])
WANTED, VALUE = int(sys.argv[3]) << 20, int(sys.argv[4])
ROWS, LOT = 1_200_000, 4000
SETTINGS = ["--dir", str(DIR), "--http", "127.0.0.1:22003", "--peer", "127.0.0.1:22004"]
SETTINGS += ["--secret", "not-a-secret-at-all-0123456789abcdef", "--history-mb", "64"]
PATCHES = DIR / "data.db-patches"


def ask(path: str, sql: str | None = None) -> bytes:
    body = None if sql is None else json.dumps([sql]).encode()
    url, headers = (
        f"http://127.0.0.1:22003/v1/{path}",
        {"content-type": "application/json"},
    )
    with urllib.request.urlopen(urllib.request.Request(url, body, headers)) as reply:
        return bytes(reply.read())


def start(title: str) -> subprocess.Popen[bytes]:
    size, began = journalled() >> 20, time.monotonic()
    node = subprocess.Popen([PROGRAM, "node", *SETTINGS])
    while node.poll() is None:
        try:
            ask("health")
        except OSError:
            time.sleep(0.01)
        else:
            print(f"{title}, {size} MiB: {time.monotonic() - began:.2f} s", flush=True)
            return node
    sys.exit("the node has ended")


def journalled() -> int:
    return sum(it.stat().st_size for it in PATCHES.glob("[0-9]*"))


def kill(node: subprocess.Popen[bytes]) -> None:
    node.kill()
    node.wait()


def leave_cache() -> None:
    for path in filter(Path.is_file, DIR.rglob("*")):
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def main() -> None:
    subprocess.run([PROGRAM, "init", *SETTINGS], check=True)
    node, old = start("empty"), DIR.with_suffix(".old")
    try:
        ask("migrations", "CREATE TABLE t (id INTEGER PRIMARY KEY, a, b)")
        for first in range(0, ROWS, 50_000):
            series = f"SELECT {first} i UNION ALL SELECT i + 1 FROM s LIMIT 50000"
            rows = f"SELECT i, hex(randomblob({VALUE // 2})), zeroblob({400 - VALUE}) FROM s"
            ask("transactions", f"WITH RECURSIVE s AS ({series}) INSERT INTO t {rows}")
        node.terminate()
        node.wait()
        shutil.copy(DIR / "data.db", old)
        node, first = start("after a stop"), 0
        oldest = min(PATCHES.glob("[0-9]*"))
        while journalled() < WANTED and oldest.exists():
            among = f"id BETWEEN {first} AND {first + LOT - 1}"
            ask(
                "transactions",
                f"UPDATE t SET a = hex(randomblob({VALUE // 2})) WHERE {among}",
            )
            first = (first + LOT) % ROWS
        kill(node)
        kill(node := start("after a kill"))
        leave_cache()
        kill(node := start("with a cold cache"))
        if oldest.exists():
            shutil.copyfile(old, DIR / "data.db")
            leave_cache()
            node = start("with every write to the file lost")
    finally:
        kill(node)
        shutil.rmtree(DIR)
        old.unlink(missing_ok=True)


if __name__ == "__main__":
    main()
