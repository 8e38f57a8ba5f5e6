#!/usr/bin/env python3
"""Says who lagged in a storm, and what their writers did. It needs `timeline.patch`.

TIMELINE=FILE MESHROW_LOG=info,tl=debug meshrow bench bad-hour --dir DIR ...
timeline.py FILE DIR/logs [STEP_SECONDS [NODE...]]

Lines of `disk UNIX_TIME SECTORS_WRITTEN` may be added to FILE.
"""

import re
import sys
from collections import defaultdict
from datetime import datetime
from pathlib import Path

# When it happened, and its numbers.
Event = tuple[float, list[float]]


def p99(values: list[float]) -> int:
    return int(sorted(values)[len(values) * 99 // 100] * 1e3) if values else 0


def events_of(log: Path, start: float) -> dict[str, list[Event]]:
    found: dict[str, list[Event]] = defaultdict(list)
    for at, tag, rest in re.findall(r"(?m)^(\S+) .*tl: (\w+) (.*)", log.read_text()):
        numbers = [float(it) for it in rest.split() if re.fullmatch(r"[\d.]+", it)]
        when = float(at[1:]) if at[0] == "@" else datetime.fromisoformat(at).timestamp()
        found[tag].append((when - start, numbers))
    return found


def writer(events: dict[str, list[Event]], since: float, step: float) -> str:
    """Percent of the time on a core, waiting for the publisher, ending a checkpoint and in chores; the longest
    sync and pass in ms; the most clients and peers' jobs in line, and 100 kB in the inbox; the least share
    that the pace left."""

    def column(tag: str, at: int = 0) -> list[float]:
        return [it[at] for when, it in events[tag] if since <= when < since + step] or [
            0
        ]

    cpu = max(column("batch", 1)) - min(column("batch", 1))
    times = [cpu, *(sum(column(tag)) for tag in ("full", "finish", "chore"))]
    shares = " ".join(f"{it / step / 1e4:.0f}" for it in times)
    longest = " ".join(f"{max(column(tag)) / 1e3:.0f}" for tag in ("sync", "pass"))
    queues = " ".join(f"{max(column('batch', at)):.0f}" for at in (3, 4))
    inbox = f"{max(column('inbox')) / 1e5:.0f}"
    return f"{shares}/{longest}/{queues} {inbox}/{min(column('batch', 5)) * 100:.0f}"


def main() -> None:
    lines = [line.split() for line in Path(sys.argv[1]).read_text().splitlines()]
    start, step = float(lines[0][1]), float(sys.argv[3]) if len(sys.argv) > 3 else 2
    pairs, small, heavy, disks = (
        [[float(it) for it in line[1:]] for line in lines if line[0] == tag]
        for tag in ("pair", "small", "heavy", "disk")
    )
    nodes = range(int(max(it[2] for it in small)) + 1)
    rows = [sum(it[3] for it in heavy if it[2] == node) for node in nodes]
    print("rows%", *(round(100 * it / sum(rows)) for it in rows))
    for title, records, at in ("from", pairs, 2), ("to", pairs, 3), ("ack", small, 2):
        print(
            title,
            *(p99([it[1] - it[0] for it in records if it[at] == n]) for n in nodes),
        )
    logs = [events_of(Path(sys.argv[2], f"n{node}.log"), start) for node in nodes]
    for tag in "withheld", "pulled":
        print(
            tag, *(sum(it[0] for at, it in log[tag] if at > 0) // 1e5 for log in logs)
        )

    def late_on(node: int) -> int:
        return p99([it[1] - it[0] for it in pairs if it[3] == node])

    busiest = rows.index(max(rows))
    shown = [int(it) for it in sys.argv[4:]] or [
        busiest,
        max(set(nodes) - {busiest}, key=late_on),
    ]
    events = [logs[node] for node in shown]
    print("s krows MB lag ack", *(f"n{node}" for node in shown))
    since = min(it[0] for it in heavy)
    while since < max(it[1] for it in heavy):
        taken = sum(it[3] for it in heavy if since <= it[1] < since + step) / step
        lag, ack = (
            p99([it[1] - it[0] for it in records if since <= it[0] < since + step])
            for records in (pairs, small)
        )
        disk = [it[1] for it in disks if since <= it[0] - start < since + step] or [0]
        written = (disk[-1] - disk[0]) / 2e3 / step
        writers = (writer(it, since, step) for it in events)
        print(
            f"{since:.0f} {taken / 1e3:.0f} {written:.0f} {lag} {ack}",
            *writers,
            sep="|",
        )
        since += step


if __name__ == "__main__":
    main()
