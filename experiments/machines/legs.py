#!/usr/bin/env python3
"""legs.py FLEET ACT.START FROM UNTIL FOLDER

Splits the excess of the writes made in those seconds into the legs of their way, for the nodes and
for the bare probe, and sets it against the time that the machines' hosts took. Times are ms.
"""

import csv
import json
import math
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import cache
from itertools import pairwise
from pathlib import Path

PROBE_LEGS = [
    "origin's sync",
    "to the exit",
    "to the entry",
    "at the entry",
    "to the node",
    "sync",
]
NODE_LEGS = [
    "at the origin",
    "to the exit",
    "at the exit",
    "to the entry",
    "at the entry",
    "to the node",
    "for earlier writes",
    "commit",
]
REGIONS = Path(__file__).parents[2] / "testing/geo/regions.csv"
PLACES = {row[0]: row[2:] for row in csv.reader(REGIONS.read_text().splitlines())}


@dataclass
class Second:
    """What a machine went through."""

    clock_error: float
    overslept: float
    busy: int
    stolen: int


@dataclass
class Way:
    """One write's way to one node."""

    second: int
    plane: int
    machines: list[str]
    legs: list[float]


@dataclass
class Step:
    time: float
    sender: str


@cache
def floor(one: str, other: str) -> float:
    """The model of `meshrow-geo`."""
    (a, x), (b, y) = (
        [math.radians(float(it)) for it in PLACES[name]] for name in (one, other)
    )
    h = (
        math.sin((b - a) / 2) ** 2
        + math.cos(a) * math.cos(b) * math.sin((y - x) / 2) ** 2
    )
    return 0.25 if one == other else 1 + 2 * 6371 * math.asin(math.sqrt(h)) / 140


def percentiles(values: Iterable[float], *shares: float) -> str:
    ordered = sorted(values)
    return " ".join(
        f"{ordered[math.ceil(len(ordered) * it) - 1]:7.1f}" for it in shares
    )


class Run:
    def __init__(self, fleet: Path, name: str, folder: Path) -> None:
        nodes = [line.split() for line in fleet.read_text().splitlines()]
        self.machine = {int(n): machine for n, *_, machine in nodes}
        self.region = {int(n): region for n, _, _, region, _ in nodes}
        self.seconds: dict[tuple[str, int], Second] = {}
        self.probed: list[Way] = []
        self.probes_written: list[int] = []
        self.node_at: dict[str, int] = {}
        self.steps: dict[str, dict[tuple[int, str], Step]] = defaultdict(dict)
        self.marked: list[Way] = []
        for kind, read in (
            ("probe", self.read_probe),
            ("hops", self.read_hops),
            ("marks", self.read_marks),
        ):
            for file in folder.rglob(f"{name}.n*.{kind}"):
                read(int(file.suffixes[-2][2:]), file.read_text().split("\n")[:-1])

    def read_probe(self, node: int, lines: list[str]) -> None:
        here, machines = self.machine[node], list(dict.fromkeys(self.machine.values()))
        for kind, *fields in map(str.split, lines):
            second, *rest = map(int, fields)
            if kind == "wrote":
                self.probes_written.append(second)
            elif kind == "host":
                self.seconds[here, second] = Second(
                    rest[0] / 1e3, rest[1] / 1e3, *rest[2:]
                )
            else:
                legs = [it / 10 for it in rest[2:]]
                self.probed.append(
                    Way(second, rest[1] + 1, [machines[rest[0]], here], legs)
                )

    def read_hops(self, node: int, lines: list[str]) -> None:
        self.node_at[lines[0]], tenths = node, 0
        for gap, write, step, *sender in map(str.split, lines[1:]):
            tenths += int(gap)
            if second := self.seconds.get((self.machine[node], tenths // 10_000)):
                first = Step(tenths / 10 - second.clock_error, "".join(sender))
                self.steps[write].setdefault((node, step), first)

    def read_marks(self, node: int, lines: list[str]) -> None:
        """A small write's way has one leg, which is its whole lag."""
        for line in lines:
            for second, origin, delay, excess in json.loads(line)["marks"]:
                if origin != node:
                    lag = math.inf if excess is None else (delay + excess) / 10
                    ends = [self.machine[origin], self.machine[node]]
                    self.marked.append(Way(second, 0, ends, [lag]))

    def report_lag(self, during: range) -> None:
        stolen: dict[str, float] = defaultdict(float)
        for (machine, second), it in self.seconds.items():
            stolen[machine] += it.stolen * (second in during) / len(during)
        marks = [way for way in self.marked if way.second in during]
        print("Small writes' lag, p50, p90 and p99:")
        for most in (3, 10, 25, 100):
            lags = [
                way.legs[0]
                for way in marks
                if all(stolen[it] <= most for it in way.machines)
            ]
            if lags:
                name = f"neither host took over {most}%"
                print(f"  {name:<34}{percentiles(lags, 0.5, 0.9, 0.99)}; {len(lags)}")

    def traced(self) -> Iterator[Way]:
        """A way that was not the usual one has plane 0 and a single leg."""
        for steps in self.steps.values():
            holders = [node for node, step in steps if step == "committed"]
            origins = [node for node in holders if (node, "ready") not in steps]
            if len(origins) != 1:
                continue
            origin, began = origins[0], steps[origins[0], "committed"].time
            for node in set(holders) - {origin}:
                delay = floor(self.region[origin], self.region[node])
                try:
                    plane, nodes, times = self.follow(steps, origin, node)
                    legs = [
                        after - before for before, after in pairwise([began, *times])
                    ]
                    legs[NODE_LEGS.index("to the entry")] -= delay
                except (KeyError, ValueError):
                    plane, nodes = 0, [origin, node]
                    legs = [steps[node, "committed"].time - began - delay]
                yield Way(
                    int(began // 1000), plane, [self.machine[it] for it in nodes], legs
                )

    def follow(
        self, steps: dict[tuple[int, str], Step], origin: int, node: int
    ) -> tuple[int, list[int], list[float]]:
        """Goes back from the node, by the first copy that each relay got."""
        ready, entry, passed = steps[node, "ready"], node, set()
        while (got := steps.get((entry, "got-apply"))) and entry not in passed:
            if got.time > steps.get((entry, "sent-apply"), ready).time:
                break
            passed.add(entry)
            entry = self.node_at[got.sender]
        served = steps[entry, "sent-apply"]
        copies = (
            (steps.get((entry, f"got-entry{plane}")), plane) for plane in (1, 2, 3)
        )
        _, plane = min((got.time, plane) for got, plane in copies if got)
        entered = steps[entry, f"got-entry{plane}"]
        leaver = self.node_at[entered.sender]
        left = steps[leaver, f"sent-entry{plane}"]
        way = [left, left]
        if leaver != origin:
            way = [
                steps[origin, f"sent-exit{plane}"],
                steps[leaver, f"got-exit{plane}"],
            ]
        arrived = served if entry == node else steps[node, "got-apply"]
        way += [left, entered, served, arrived, ready, steps[node, "committed"]]
        return plane, [origin, leaver, entry, node], [step.time for step in way]

    def most_stolen(self, way: Way) -> int:
        seconds = (self.seconds.get((machine, way.second)) for machine in way.machines)
        return max((second.stolen for second in seconds if second), default=0)

    def report(self, title: str, names: list[str], ways: list[Way]) -> None:
        excess = percentiles((sum(way.legs) for way in ways), 0.5, 0.99, 0.999)
        planes = [sum(way.plane == plane for way in ways) for plane in (1, 2, 3, 0)]
        print(
            f"{title}: excess p50, p99, p99.9 {excess}; by each plane and otherwise {planes}"
        )
        usual = sorted(
            (way for way in ways if way.plane), key=lambda way: -sum(way.legs)
        )
        slowest = usual[: len(usual) // 50 + 1]
        for place, name in enumerate(names):
            times = percentiles((way.legs[place] for way in usual), 0.5, 0.99)
            mean = sum(way.legs[place] for way in slowest) / len(slowest)
            print(f"  {name:<34}{times}; mean in the slowest 2% {mean:7.1f}")
        for least, most in ((0, 2), (3, 9), (10, 100)):
            if some := [
                sum(it.legs) for it in ways if least <= self.most_stolen(it) <= most
            ]:
                name = f"its worst host took {least} to {most}%"
                print(f"  {name:<34}{percentiles(some, 0.5, 0.99)}; {len(some)} ways")


def main() -> None:
    if len(sys.argv) != 6:
        sys.exit(__doc__)
    _, fleet, name, first, until, folder = sys.argv
    run, during = Run(Path(fleet), name, Path(folder)), range(int(first), int(until))
    seconds = [it for (_, second), it in run.seconds.items() if second in during]
    print(f"== {name}, {first} to {until} s. Machines' seconds, p50, p90 and p99:")
    print(
        "  busy, %          ", percentiles((it.busy for it in seconds), 0.5, 0.9, 0.99)
    )
    print(
        "  stolen, %        ",
        percentiles((it.stolen for it in seconds), 0.5, 0.9, 0.99),
    )
    print(
        "  longest oversleep",
        percentiles((it.overslept for it in seconds), 0.5, 0.9, 0.99),
    )
    probed = [way for way in run.probed if way.second in during]
    due = sum(it in during for it in run.probes_written) * len(
        set(run.machine.values())
    )
    run.report(f"Probe, {len(probed)} of {due}", PROBE_LEGS, probed)
    if traced := [way for way in run.traced() if way.second in during]:
        run.report("Nodes, from the origin's commit", NODE_LEGS, traced)
    run.report_lag(during)


if __name__ == "__main__":
    main()
