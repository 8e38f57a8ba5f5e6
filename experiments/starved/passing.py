#!/usr/bin/env python3
"""passing.py SEED SPEED

A model of one node that applies this share of a burst from 900 origins. It prints the
lag of quiet and of busy origins' writes in ms, at p50, p90 and p99, for each order.
"""

import heapq
import random
import sys
from collections import defaultdict, deque
from dataclasses import dataclass

ORIGINS, BUSY, SERVICES, SECONDS = 900, 45, 900_000, 10
# Writes a second at 66,000 rows a second, and the rows of each.
KINDS = {
    "health": (10_270, 4.5),
    "deploy": (600, 22),
    "service": (700, 2.5),
    "route": (1_740, 2.2),
}


@dataclass(eq=False)
class Write:
    at: float
    origin: int
    rows: float
    needs: list["Write"]


def burst() -> list[Write]:
    def node() -> int:
        return random.choice([random.randrange(BUSY), random.randrange(BUSY, ORIGINS)])

    def service() -> int:
        return int(SERVICES ** random.random())

    deployed: dict[int, Write] = {}
    writes, at, rates = [], 0.0, [rate for rate, _ in KINDS.values()]
    while (at := at + random.expovariate(sum(rates))) < SECONDS:
        kind, slot = random.choices(list(KINDS), rates)[0], service()
        owner = slot % (BUSY if slot * slot < SERVICES else ORIGINS)
        origin = owner if kind in ("health", "deploy") else node()
        write = Write(at, origin, KINDS[kind][1], [])
        if kind == "deploy":
            deployed[slot] = write
        elif kind == "service":
            slots = (service() for _ in range(random.randint(1, 4)))
            write.needs = [deployed[it] for it in slots if it in deployed]
        writes.append(write)
    return writes


def apply(writes: list[Write], rate: float, order: str) -> dict[Write, float]:
    lags: dict[Write, float] = {}
    queues: dict[int, deque[Write]] = defaultdict(deque)
    waiters: dict[Write, list[int]] = defaultdict(list)
    ready: list[tuple[float, float, int]] = []
    lenders: dict[int, int] = defaultdict(int)
    turn = 0.0

    def file(origin: int) -> None:
        head = queues[origin][0]
        if lacked := [it for it in head.needs if it not in lags]:
            waiters[lacked[0]].append(origin)
            lenders[lacked[0].origin] += 1
            return
        ranks = {
            "quiet first": float(origin < BUSY),
            "equal shares": turn + head.rows,
            "lent shares": turn + head.rows / (1 + min(lenders[origin], 31)),
        }
        heapq.heappush(ready, (ranks.get(order, 0), head.at, origin))

    now, coming = 0.0, deque(writes)
    while coming or ready:
        if coming and (coming[0].at <= now or not ready):
            write = coming.popleft()
            now = max(now, write.at)
            queues[write.origin].append(write)
            if len(queues[write.origin]) == 1:
                file(write.origin)
            continue
        turn, _, origin = heapq.heappop(ready)
        write = queues[origin].popleft()
        now += write.rows / rate
        lags[write] = now - write.at
        lenders[origin] -= len(waiters.get(write, []))
        for it in waiters.pop(write, []) + [origin] * bool(queues[origin]):
            file(it)
    return lags


def main() -> None:
    random.seed(sys.argv[1])
    writes = burst()
    for order in ("oldest first", "quiet first", "equal shares", "lent shares"):
        lags = apply(writes, 66_000 * float(sys.argv[2]), order)
        for busy in (False, True):
            times = sorted(t for it, t in lags.items() if (it.origin < BUSY) == busy)
            print(
                f"{order},",
                "busy:" if busy else "quiet:",
                *(round(1e3 * times[int(len(times) * it)]) for it in (0.5, 0.9, 0.99)),
            )


if __name__ == "__main__":
    main()
