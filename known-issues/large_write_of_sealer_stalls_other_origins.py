"""A large write by the voter that proposes seals holds up other nodes' small writes on their way to a far region.

With --control another node makes the large write.
The account is in journal/bugs/, under the same name.
"""

import time

from common import CONTROL, each, fleet, links, main, need, spread, until


def case():
    nodes = fleet(spread(6, 2))
    token = nodes[0].migrate("CREATE TABLE big (k INT PRIMARY KEY, b BLOB)", "CREATE TABLE small (k INT PRIMARY KEY)")
    each(lambda node: node.ok(f"/v1/queries?after={token}", "SELECT 1"), nodes)
    first = min((it for it in nodes[0].members() if it["voter"]), key=lambda it: it["id"])
    sealer = next(node for node in nodes if node.name == first["name"])
    light, mate = [node for node in nodes if node.region == sealer.region and node is not sealer]
    far = next(node for node in nodes if node.region != sealer.region)
    links(wan_mbit=20)
    sent, seals = [], set()

    def write():
        light.write(f"INSERT INTO small VALUES ({len(sent) + 1})")
        sent.append(time.time())
        seals.add(light.status()["prune_point"])

    need(until(lambda: write() or len(seals) > 2, 60, 0.2), "no seals pass")
    numbers = "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 24)"
    (mate if CONTROL else sealer).write(f"INSERT INTO big {numbers} SELECT i, randomblob(1000000) FROM c")
    lags = []

    def has_arrived():
        write()
        [[last, rows]] = far.rows("SELECT (SELECT max(k) FROM small), (SELECT count(*) FROM big)")
        lags.append(time.time() - sent[last] if last < len(sent) else 0)
        return rows

    need(until(has_arrived, 90, 0.2), "the large write did not arrive")
    return max(lags) > 6 and f"another node's one-row inserts stood still for {max(lags):.0f} s"


main(case)
