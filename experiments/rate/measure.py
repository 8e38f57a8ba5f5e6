#!/usr/bin/env python3
"""Offers a kept fleet a rate, and says what its first node took and what each thread spent on a row.

measure.py DRIVER NODES KEEP SHAPE RATE SECONDS PINS [FLAG...]

SHAPE is own, half or peer. PINS has each node's cores, such as 0-3,4-9. PERF=FILE also records a profile.
WARMUP has the seconds that come first. Versions overflow their queue only after a million rows.
"""

import json
import os
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path

WARMUP = int(os.environ.get("WARMUP", "2"))
Look = tuple[float, dict[str, float], Counter[str]]


def find_node(keep: Path, nodes: int, at: int) -> tuple[int, str] | None:
    for manifest in keep.glob(f"*-{nodes}-nodes-*/run/fleet.json"):
        node = json.loads(manifest.read_text())["nodes"][at]
        if node["pid"]:
            return node["pid"], node["http"]
    return None


def look(pid: int, url: str, threads: dict[Path, tuple[str, int]]) -> Look:
    """`threads` remembers those that have ended."""
    with urllib.request.urlopen(f"{url}/metrics", timeout=5) as reply:
        lines = [it.rpartition(" ") for it in reply.read().decode().splitlines()]
    counts = {
        name.removeprefix("meshrow_").removesuffix("_total"): float(count)
        for name, _, count in lines
        if not name.startswith("#")
    }
    now = time.monotonic()
    for task in Path(f"/proc/{pid}").glob("task/*"):
        try:
            ran, queued, _ = map(int, (task / "schedstat").read_text().split())
            name = (task / "comm").read_text().strip()
        except (OSError, ValueError):
            continue
        if name == "writer":
            counts["queued"] = queued
        threads[task] = "engine" if task.name == str(pid) else name, ran
    usage: Counter[str] = Counter()
    for name, ran in threads.values():
        usage[name] += ran
    return now, counts, usage


def watch(bench: subprocess.Popen[bytes], keep: Path, nodes: int, secs: float) -> str:
    threads: dict[Path, tuple[str, int]] = {}
    while bench.poll() is None:
        time.sleep(0.2)
        try:
            node = find_node(keep, nodes, 0)
            if node and look(*node, threads)[1]["rows_applied"] > 1000:
                break
        except (OSError, ValueError, KeyError):
            continue
    else:
        return "no rows"
    time.sleep(WARMUP)
    if profile := os.environ.get("PERF"):
        graph = os.environ.get("PERF_FLAGS", "").split()
        record = ["perf", "record", "-q", "-F", "1500", *graph, "-o", profile]
        subprocess.Popen([*record, "-p", str(node[0]), "sleep", str(secs - 0.5)])
    second = find_node(keep, nodes, 1) or node
    began, counts, usage = look(*node, threads)
    other = -look(*second, {})[2]["writer"]
    time.sleep(secs - 0.5)
    ended, later, used = look(*node, threads)
    other += look(*second, {})[2]["writer"]
    grown = {name: count - counts.get(name, 0) for name, count in later.items()}
    rows = grown["rows_applied"] or 1
    used.subtract(usage)
    costs = [f"{name[:7]} {it / rows / 1e3:.1f}" for name, it in used.most_common(6)]
    again = grown.get("writes_run_again", 0) / (grown.get("writes_evaluated") or 1)
    return (
        f"took {rows / (ended - began) / 1e3:.0f}k, {used.total() / rows / 1e3:.1f} us "
        f"({', '.join(costs)}), again {again:.0%}, "
        f"writer in line {grown['queued'] / 1e9 / (ended - began):.0%}, "
        f"n1's busy {other / 1e9 / (ended - began):.0%}"
    )


def main() -> int:
    driver, binary, keep, shape, rate, secs, pins, *flags = sys.argv[1:]
    nodes = len(pins.split(","))
    writers = {"own": [0], "half": [0, 1], "peer": list(range(1, nodes))}[shape]
    observed = {"own": "n1", "half": "n0,n1", "peer": "n0"}[shape]
    line = (
        f"bench --json --binary {binary} --keep {keep} --nodes {nodes} --pin {pins} "
        f"--regions {min(nodes, 3)} --rows {os.environ.get('ROWS', '4M')} --rate {rate} "
        f"--warmup {WARMUP} --duration {secs} --no-strict --read-rate 0 --digests "
        f"--sample-every 100 --settle 300 --observe {observed} "
        f"--write-on {','.join(f'n{it}' for it in writers)}"
    )
    flags += ["--write-evenly"] if shape == "peer" else []
    Path(keep).mkdir(parents=True, exist_ok=True)
    report, log = Path(keep, "report.json"), Path(keep, "log")
    with report.open("w") as out, log.open("w") as errors:
        command = [driver, *line.split(), *flags]
        bench = subprocess.Popen(command, stdout=out, stderr=errors)
        seen = watch(bench, Path(keep), nodes, float(secs))
        if bench.wait():
            print(f"{shape} FAILED", seen, log.read_text()[-300:])
            return 1
    figures = json.loads(report.read_text())["figures"]
    lag, ack = figures["lag"]["ms"], figures["writes"]["plain_ack_ms"]
    cores = pins.split(",")[0]
    times = (
        f"lag {lag['p50']:.0f}/{lag['p99']:.0f} ack {ack['p50']:.0f}/{ack['p99']:.0f}"
    )
    print(f"{shape} on {cores} at {rate}: {times}, {seen}")
    return 0


if __name__ == "__main__":
    sys.exit(main())
