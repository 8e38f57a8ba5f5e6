#!/usr/bin/env python3
"""Prints a few figures of the report that `meshrow bench --json` gives on standard input.

summary.py calm|bad-hour
"""

import json
import sys
from typing import Any

CALM = {
    "p99": "lag/ms/p99",
    "excess p50": "untouched/phases/0/above_floor_ms/p50",
    "excess p99": "untouched/phases/0/above_floor_ms/p99",
    "after kill": "lag/faults/0/above_floor_ms/p99",
    "us/row": "resources/cpu_us_per_row/median",
    "bytes/row": "resources/peer_bytes_in_per_row/median",
}
PHASE = {
    "small p99": "small/lag_ms/p99",
    "others' p99": "other_lag_ms/p99",
    "ack max": "small/ack_ms/max",
    "read p99": "read_ms/p99",
    "read max": "read_ms/max",
    "x SQLite": "times_sqlite",
}


def pick(figures: Any, path: str) -> str:
    try:
        for name in path.split("/"):
            figures = figures[int(name) if isinstance(figures, list) else name]
        return f"{figures:.{0 if figures >= 100 else 1}f}"
    except (KeyError, IndexError, TypeError):
        return "-"


def main() -> int:
    try:
        report = json.load(sys.stdin)
    except ValueError:
        print(sys.argv[1], "gave no report")
        return 1
    if failed := [it for it in report["checks"] if not it["passed"]]:
        print("FAILED", str(failed)[:250])
    figures = report["figures"] or report["invalid_figures"]
    if sys.argv[1] == "calm":
        print("calm:", ", ".join(f"{k} {pick(figures, v)}" for k, v in CALM.items()))
        return 0
    print(", ".join(PHASE), "| MB", pick(figures, "resources/memory_mb/max"))
    for name, phase in figures["bad_hour"].items():
        print(name, *(pick(phase, path) for path in PHASE.values()))
    return 0


if __name__ == "__main__":
    sys.exit(main())
