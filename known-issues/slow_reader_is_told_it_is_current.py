"""A subscriber that reads slowly falls far behind its node, and no boundary that it reads has `behind`.

The account is in journal/bugs/, under the same name.
"""

import json
import threading
import time

from common import Node, main


def case(node: Node) -> str | None:
    node.ok("/v1/migrations", ["CREATE TABLE routes (host TEXT PRIMARY KEY, written REAL)"])
    node.ok("/v1/transactions", [["INSERT INTO routes VALUES ('shop.example', ?)", [time.time()]]])
    stop, latest = threading.Event(), [time.time()]

    def write() -> None:
        while not stop.wait(0.008):
            now = time.time()
            node.ok("/v1/transactions", [["UPDATE routes SET written = ?", [now]]])
            latest[0] = now

    reply = node.ok("/v1/subscriptions?boundaries=true", "SELECT host, written FROM routes")
    writer = threading.Thread(target=write, daemon=True)
    writer.start()
    began, written, worst = time.time(), time.time(), 0.0
    for line in reply:
        [(kind, body)] = json.loads(line).items()
        if kind == "change":
            written = body[2][1]
        elif kind == "boundary":
            if "behind" not in body:
                worst = max(worst, latest[0] - written)
            if worst > 8 or time.time() - began > 30:
                break
            time.sleep(0.05)
    assert writer.is_alive(), "a write failed"
    stop.set()
    writer.join()
    return f"a reader {worst:.0f} s behind its node was told that it is current" if worst > 8 else None


main(case)
