#!/usr/bin/env python3
"""watch URL PID SECONDS [PERF_FILE]: a running node's CPU by thread, for each row that it applies.
With PERF_FILE it also samples stacks, for stages.py."""

import collections
import glob
import re
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

url, pid, seconds, *perf = sys.argv[1:]


def sample() -> tuple[Any, ...]:
    ran, waited, woke = (collections.Counter[str]() for _ in range(3))
    for task in glob.glob(f"/proc/{pid}/task/*"):
        try:
            name, stat = (
                Path(task, "comm").read_text().strip(),
                Path(task, "schedstat").read_text().split(),
            )
        except OSError:
            continue
        for counter, value in zip((ran, waited, woke), stat):
            counter[name] += int(value)
    status = urllib.request.urlopen(f"{url}/v1/status").read().decode()
    rows = int(re.findall(r'"rows_applied": *(\d+)', status)[0])
    udp = [
        line.split()
        for line in Path(f"/proc/{pid}/net/snmp").read_text().splitlines()
        if line.startswith("Udp:")
    ][1]
    return ran, waited, woke, rows, int(udp[1]), time.time()


before = sample()
record = [
    "perf",
    "record",
    "-q",
    "-e",
    "cpu-clock",
    "-F",
    "1999",
    "-g",
    "-p",
    pid,
    "-o",
]
subprocess.run(
    (record + perf + ["--"] if perf else []) + ["sleep", seconds], check=True
)
ran, waited, woke, rows, datagrams, span = (b - a for a, b in zip(before, sample()))
print(
    f"{url}: {rows / span:.0f} rows/s, {sum(ran.values()) / 1e3 / rows:.1f} us a row, {datagrams / span:.0f} datagrams/s in the namespace"
)
for name, ns in ran.most_common():
    if ns / 1e3 / rows >= 0.1:
        print(
            f"  {name:16} {ns / 1e3 / rows:5.1f} us  runs {ns / 1e7 / span:3.0f}%  waits {waited[name] / 1e7 / span:3.0f}%  {woke[name] / span:5.0f} wakes/s"
        )
