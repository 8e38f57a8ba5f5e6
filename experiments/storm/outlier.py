#!/usr/bin/env python3
"""outlier.py MESHROW DIR [ROWS]: how long small writes wait beside a flood that slow peers hold back.

One small write in 80 changes ROWS rows, 5,000 unless given. That stands for one that meets a pause of its machine.
"""

import json
import os
import signal
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SECONDS = 20
FILL = """WITH n(id) AS (VALUES (0) UNION ALL SELECT id + 1 FROM n LIMIT 20000)
INSERT INTO {} SELECT id, 0 FROM n"""
over = threading.Event()


def post(url: str, body: object) -> float:
    """Gives the seconds until it is acknowledged."""
    began = time.monotonic()
    request = urllib.request.Request(
        url, json.dumps(body).encode(), {"content-type": "application/json"}
    )
    while True:
        try:
            urllib.request.urlopen(request).read()
            return time.monotonic() - began
        except urllib.error.HTTPError as error:
            if error.code not in (429, 503):
                raise
            time.sleep(0.02)


def edit(url: str, table: str, rows: int) -> float:
    return post(
        f"{url}/v1/transactions",
        [[f"UPDATE {table} SET n = n + 1 WHERE id < ?", [rows]]],
    )


def flood(url: str) -> None:
    while not over.is_set():
        edit(url, "heavy", 500)


def starve(pids: list[int]) -> None:
    while not over.is_set():
        for sign, seconds in (signal.SIGSTOP, 0.1), (signal.SIGCONT, 0.002):
            for pid in pids:
                os.kill(pid, sign)
            time.sleep(seconds)


def main(program: str, folder: str, rows: str = "5000") -> None:
    command = [
        program,
        "fleet",
        "up",
        "--dir",
        folder,
        "--nodes",
        "3",
        "--regions",
        "1",
        "--port",
        "0",
    ]
    fleet = subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    try:
        listing = Path(folder, "fleet.json")
        while not listing.exists() and fleet.poll() is None:
            time.sleep(0.1)
        origin, *peers = json.loads(listing.read_text())["nodes"]
        url = origin["http"]
        for table in "heavy", "light":
            post(
                f"{url}/v1/migrations",
                [f"CREATE TABLE {table} (id INT PRIMARY KEY, n INT)"],
            )
            post(f"{url}/v1/transactions", [FILL.format(table)])
        with ThreadPoolExecutor(300) as pool:
            others = [pool.submit(flood, url) for _ in range(32)]
            others.append(pool.submit(starve, [peer["pid"] for peer in peers]))
            small = []
            for number in range(1, 20 * SECONDS):
                small.append(
                    pool.submit(edit, url, "light", 1 if number % 80 else int(rows))
                )
                time.sleep(0.05)
            over.set()
        for other in others:
            other.result()
        waits = sorted(round(1000 * write.result()) for write in small)
        print(
            "p50, p90 and longest, ms:",
            *(waits[int(part * (len(waits) - 1))] for part in (0.5, 0.9, 1)),
        )
    finally:
        over.set()
        fleet.terminate()
        fleet.wait()


if __name__ == "__main__":
    main(*sys.argv[1:])
