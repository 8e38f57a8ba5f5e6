#!/usr/bin/env python3
"""Runs a benchmark, and says what its nodes' threads did in the seconds before its load ended.

watch_storm.py SECONDS meshrow bench ...
"""

import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

# For each thread's name: seconds on a core, seconds in line for one, and bytes dirtied.
Usage = dict[str, list[float]]


def nodes_under(driver: int) -> list[Path]:
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            is_node = b"\0node\0" in (process / "cmdline").read_bytes()
            environment = (process / "environ").read_bytes()
        except OSError:
            continue
        if is_node and f"WATCHED_BY={driver}\0".encode() in environment:
            found.append(process)
    return found


def look(nodes: list[Path], threads: dict[Path, tuple[str, list[float]]]) -> Usage:
    """`threads` remembers those that have ended."""
    for task in (task for node in nodes for task in node.glob("task/*")):
        try:
            ran, queued, _ = (task / "schedstat").read_text().split()
            dirtied = (task / "io").read_text().split()[11]
            name = (task / "comm").read_text().strip()
        except (OSError, IndexError, ValueError):
            continue
        threads[task] = name, [int(ran) / 1e9, int(queued) / 1e9, int(dirtied)]
    usage: Usage = {}
    for name, numbers in threads.values():
        usage[name] = [
            a + b for a, b in zip(usage.get(name, [0, 0, 0]), numbers, strict=True)
        ]
    lines = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    disk = max(lines, key=lambda fields: int(fields[9]))
    usage["(disk)"] = [int(disk[12]) / 1e3, 0, int(disk[9]) * 512]
    return usage


def waits(writers: list[Path]) -> Counter[str]:
    found: Counter[str] = Counter()
    for task in writers:
        try:
            found[(task / "wchan").read_text()] += 1
        except OSError:
            continue
    return found


def main() -> int:
    seconds, me = int(sys.argv[1]), int(Path("/proc/self").resolve().name)
    bench = subprocess.Popen(["env", f"WATCHED_BY={me}", *sys.argv[2:]])
    threads: dict[Path, tuple[str, list[float]]] = {}
    looks: list[tuple[float, Usage, Counter[str], int]] = []
    while bench.poll() is None:
        nodes = nodes_under(me)
        usage, began = look(nodes, threads), time.monotonic()
        writers = [task for task, (name, _) in threads.items() if name == "writer"]
        waited: Counter[str] = Counter()
        while time.monotonic() < began + 1:
            waited += waits(writers)
            time.sleep(0.01)
        looks.append((began, usage, waited, len(nodes)))

    def rate(at: int, name: str = "writer", part: int = 0, span: int = 1) -> float:
        (start, before, _, _), (end, after, _, _) = looks[at], looks[at + span]
        grown = after.get(name, [0, 0, 0])[part] - before.get(name, [0, 0, 0])[part]
        return grown / (end - start)

    busy = [
        at for at in range(len(looks) - 1) if rate(at) > 0.25 * max(1, looks[at][3])
    ]
    if busy and busy[-1] >= seconds:
        start, count = busy[-1] - seconds, looks[busy[-1]][3]
        for name in sorted(looks[busy[-1]][1]):
            shared = 1 if name == "(disk)" else count
            ran, queued, dirtied = (
                rate(start, name, part, seconds) / shared for part in range(3)
            )
            if ran > 0.03 or dirtied > 1e6:
                print(
                    f"{name}: busy {ran:.0%}, in line {queued:.0%}, {dirtied / 1e6:.0f} MB/s"
                )
        waited = sum((it[2] for it in looks[start : start + seconds]), Counter())
        shares = (
            f"{name} {n / waited.total():.0%}" for name, n in waited.most_common(4)
        )
        print("writers:", ", ".join(shares))
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
