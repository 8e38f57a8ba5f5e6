#!/usr/bin/env python3
"""Reads a node's file with stock SQLite from several processes, until standard input ends.

    drive DIR ... | readers.py DIR/data.db PROCESSES MILLISECONDS

Each read checks that no deploy is half done, and stays open for about that long.
"""

import multiprocessing
import random
import sqlite3
import sys
import time
from multiprocessing.queues import Queue
from multiprocessing.synchronize import Event
from pathlib import Path

RESOLVE = """SELECT count(*) FROM routes r JOIN services s ON s.id = r.service_id
    JOIN health h ON h.service_id = s.id WHERE hostname = ? AND path_prefix = '/'"""
ANY_HOST = (
    "SELECT hostname FROM routes WHERE hostname > ? AND path_prefix = '/' LIMIT 1"
)


def wal_bytes(path: str) -> int:
    wal = Path(f"{path}-wal")
    return wal.stat().st_size if wal.exists() else 0


def read(
    path: str, held: float, stop: Event, results: "Queue[tuple[list[float], int]]"
) -> None:
    # By then the node has stopped opening and closing the file.
    while wal_bytes(path) < 8 << 20 and not stop.is_set():
        time.sleep(0.01)
    conn = sqlite3.connect(f"file:{path}?mode=ro", uri=True, isolation_level=None)
    times, wrong = [], 0
    while not stop.is_set():
        began = time.perf_counter()
        conn.execute("BEGIN")
        host = conn.execute(
            ANY_HOST, ["".join(random.choices("abcdefghijklmnopqrs", k=3))]
        )
        wrong += conn.execute(RESOLVE, host.fetchall()[0]).fetchall() != [(2,)]
        times.append(time.perf_counter() - began)
        if held:
            time.sleep(held * random.uniform(0.5, 1.5))
        conn.execute("COMMIT")
    results.put((times, wrong))


def main() -> None:
    path, count, held = sys.argv[1], int(sys.argv[2]), float(sys.argv[3]) / 1e3
    stop = multiprocessing.Event()
    results: Queue[tuple[list[float], int]] = multiprocessing.Queue()
    for _ in range(count):
        multiprocessing.Process(target=read, args=(path, held, stop, results)).start()
    longest = 0
    for line in sys.stdin:
        longest = max(longest, wal_bytes(path))
        stop.set()
        print(line, end="")
    stop.set()
    found = [results.get(timeout=10) for _ in range(count)]
    times = sorted(took for each, _ in found for took in each) or [0]
    p99, wrong = times[len(times) * 99 // 100] * 1e3, sum(wrong for _, wrong in found)
    print(
        f"  WAL {longest >> 20} MiB; {len(times)} reads, {wrong} wrong, p99 {p99:.2f} ms"
    )


if __name__ == "__main__":
    main()
