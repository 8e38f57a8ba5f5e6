#!/usr/bin/env python3
"""stragglers.py FLEET ACT.START FROM UNTIL FOLDER

Sets each node's own figure for its lag in a burst against its duty, its threads' times and what its
machine's host took. START, FROM and UNTIL must be multiples of five seconds. Times are ms.
"""

import json
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from statistics import median

from legs import Run, percentiles

TARGET = 250
THREADS = ["writer", "meshrow", "all"]


@dataclass
class Node:
    number: int
    lag: int
    duty: str
    stolen: float
    causes: list[str]
    ran: dict[str, float] = field(default_factory=lambda: defaultdict(float))
    waited: dict[str, float] = field(default_factory=lambda: defaultdict(float))


def duty_of(relay: str | None, frames_out: float, is_busy: bool) -> str:
    if relay:
        return f"{relay} entry"
    return "busy origin" if is_busy else "exit" if frames_out > 4000 else "none"


def is_busy(marks: Path) -> bool:
    """A twentieth of the nodes make half of the writes, and of the observers' marks."""
    if not marks.exists() or not (text := marks.read_text()):
        return False
    record = json.loads(text)
    seconds = [it[0] for it in record["marks"] if it[1] == record["node"]]
    return 2 * len(seconds) > max(seconds, default=0) + 20


def read_nodes(run: Run, name: str, during: range, folder: Path) -> dict[int, Node]:
    nodes = {}
    for file in folder.rglob(f"{name}.n*.lag"):
        number = int(file.suffixes[-2][2:])
        windows, counts = (
            [json.loads(line) for line in it.read_text().splitlines()]
            for it in (file, file.with_suffix(".counts"))
        )
        windows = [it for it in windows if it[0] in during]
        counts = [it for it in counts if it[0] in during]
        # A node that was killed has forgotten them.
        if len(windows) < len(during) // 5 or len(counts) < 2:
            continue
        first, last = counts[0], counts[-1]
        frames_out = (last[9] - first[9]) / (last[0] - first[0])
        duty = duty_of(first[6], frames_out, is_busy(file.with_suffix(".marks")))
        hosts = [run.seconds.get((run.machine[number], it)) for it in during]
        stolen = sum(it.stolen for it in hosts if it) / len(during)
        lag, causes = max(it[3] for it in windows), [it[7] for it in counts if it[7]]
        nodes[number] = Node(number, lag, duty, stolen, causes)
    return nodes


def add_threads(nodes: dict[int, Node], name: str, during: range, folder: Path) -> None:
    for file in folder.rglob(f"{name}.threads"):
        before: dict[int, list[int]] = defaultdict(lambda: [0, 0])
        for line in file.read_text().splitlines():
            *numbers, kind = line.split(" ", 5)
            second, number, thread, ran, waited = map(int, numbers)
            if second == during.start:
                before[thread] = [ran, waited]
            elif second == during.stop and number in nodes:
                for it in (kind, "all"):
                    nodes[number].ran[it] += (
                        (ran - before[thread][0]) / len(during) / 1e7
                    )
                    nodes[number].waited[it] += (
                        (waited - before[thread][1]) / len(during) / 1e7
                    )


def describe(title: str, nodes: list[Node]) -> None:
    if not nodes:
        return
    lags = percentiles((it.lag for it in nodes), 0.5, 0.9, 1)
    over = sum(it.lag > TARGET for it in nodes)
    threads = " ".join(
        f"{median(it.ran[kind] for it in nodes):4.0f}/{median(it.waited[kind] for it in nodes):<3.0f}"
        for kind in THREADS
    )
    stolen = median(it.stolen for it in nodes)
    print(f"  {title:<24}{len(nodes):4} {lags} {over:4} {threads} {stolen:4.0f}")


def main() -> None:
    if len(sys.argv) != 6:
        sys.exit(__doc__)
    _, fleet, name, first, until, folder = sys.argv
    run, during = Run(Path(fleet), name, Path(folder)), range(int(first), int(until))
    by_number = read_nodes(run, name, during, Path(folder))
    add_threads(by_number, name, during, Path(folder))
    nodes = sorted(by_number.values(), key=lambda it: -it.lag)
    print(
        f"== {name}, {first} to {until} s. Nodes; their worst 5 s's p99 at p50, p90 and the most;"
    )
    print(
        f"   those over {TARGET}; median % that writer, engine and all ran/waited; and % stolen"
    )
    describe("all", nodes)
    for duty in sorted({it.duty for it in nodes}):
        describe(duty, [it for it in nodes if it.duty == duty])
    for least, most in ((0, 3), (3, 10), (10, 25), (25, 100)):
        some = [it for it in nodes if least <= it.stolen < most]
        describe(f"its host took {least} to {most}%", some)
    for node in nodes[:12]:
        describe(f"n{node.number}, {node.duty}", [node])
    print(
        "  causes that nodes gave:",
        dict(Counter(it for n in nodes for it in set(n.causes))),
    )


if __name__ == "__main__":
    main()
