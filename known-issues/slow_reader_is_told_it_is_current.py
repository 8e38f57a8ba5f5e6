"""A subscriber that reads slowly falls far behind its node, and no boundary that it reads has `behind`.

The account is in journal/bugs/, under the same name.
"""

import http.client
import json
import threading
import time

from common import fleet, main, need, spread


def case():
    [node] = fleet(spread(1, 1))
    node.migrate("CREATE TABLE routes (host TEXT PRIMARY KEY, written REAL)")
    node.write(["INSERT INTO routes VALUES ('shop.example', ?)", [time.time()]])
    stop = threading.Event()

    def write():
        while not stop.wait(0.008):
            node.call("/v1/transactions", [["UPDATE routes SET written = ?", [time.time()]]])

    link = http.client.HTTPConnection("127.0.0.1", node.port, timeout=30)
    link.request("POST", "/v1/subscriptions?boundaries=true", json.dumps("SELECT host, written FROM routes"))
    reply = link.getresponse()
    need(reply.status == 200, f"the subscription got {reply.status}")
    threading.Thread(target=write, daemon=True).start()
    began, written, worst = time.time(), time.time(), 0
    for line in reply:
        [(kind, body)] = json.loads(line).items()
        if kind == "change":
            written = body[2][1]
        elif kind == "boundary":
            if "behind" not in body:
                worst = max(worst, node.rows("SELECT written FROM routes")[0][0] - written)
            if worst > 8 or time.time() - began > 30:
                break
            time.sleep(0.05)
    stop.set()
    return worst > 8 and f"a reader {worst:.0f} s behind its node was told that it is current"


main(case)
