#!/usr/bin/env python3
"""reader FILE: reads with stock SQLite while the probe writes without checkpoints, until it stops.
It checks that no deploy is half done, and times a lookup by the length of the write-ahead log."""

import collections
import random
import sqlite3
import statistics
import subprocess
import sys
import time

path = sys.argv[1]


def frames() -> int:
    # Closing the index's file in this process would drop SQLite's locks.
    out = subprocess.run(
        ["od", "-An", "-j16", "-N4", "-tu4", path + "-shm"],
        capture_output=True,
        check=False,
    ).stdout
    return int(out or 0)


while frames() < 3000:
    time.sleep(0.005)
conn = sqlite3.connect(f"file:{path}?mode=ro", uri=True, isolation_level=None)
newest = "SELECT hostname FROM routes WHERE hostname > ? AND path_prefix = '/' LIMIT 1"
names = [
    conn.execute(
        newest, ["".join(random.choices("abcdefghijklmnopqrstuvwxyz", k=3))]
    ).fetchone()
    for _ in range(50)
]
names = [it for it in names if it] + conn.execute(
    "SELECT hostname FROM routes ORDER BY updated_at DESC LIMIT 50"
).fetchall()
resolve = """SELECT count(*) FROM routes r JOIN services s ON s.id = r.service_id JOIN health h ON h.service_id = s.id
  WHERE hostname = ? AND path_prefix = '/'"""
times, wrong, last = collections.defaultdict(list), 0, 0
while (now := frames()) != last:
    for _ in range(100):
        began = time.perf_counter()
        wrong += conn.execute(resolve, random.choice(names)).fetchone() != (2,)
        times[now.bit_length()].append(time.perf_counter() - began)
    last = now
    time.sleep(0.02)
for bits, all in sorted(times.items()):
    print(f"under {1 << bits:7} frames: {statistics.median(all) * 1e6:4.0f} us")
print(
    f"SQLite {sqlite3.sqlite_version}: {wrong} wrong answers of {sum(map(len, times.values()))}"
)
