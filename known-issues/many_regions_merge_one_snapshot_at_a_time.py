"""After 36 regions were cut from each other and all wrote, copies take over 30 s to match.

With --control the cut has only two sides.
The account is in journal/bugs/, under the same name.
"""

import json
import os
import time

from common import CONTROL, REGIONS, Node, arrivals, each, fleet, links, main, say, spread

NODES, PLACES = (int(os.environ.get(name, "36")) for name in ("NODES", "REGIONS"))
WRITE = (
    "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 50) INSERT INTO certs SELECT ?, ? + i, ?, randomblob(2000) FROM s "
    "WHERE true ON CONFLICT (region, id) DO UPDATE SET round = excluded.round, pem = excluded.pem"
)


def case():
    nodes, places = fleet(spread(NODES, PLACES)), REGIONS[:PLACES]
    nodes[0].migrate(
        "CREATE TABLE certs (region TEXT NOT NULL, id INTEGER NOT NULL, round INTEGER, pem BLOB, PRIMARY KEY (region, id))"
    )
    time.sleep(2)
    links(*[(places[::2], None)] if CONTROL else [([place], None) for place in places])
    time.sleep(5)
    each(lambda node: [node.write([WRITE, [node.region, at % 10 * 50, at // 10]]) for at in range(200)], nodes[:PLACES])
    if CONTROL:
        time.sleep(20)
    counters = lambda name: [it["counters"][name] for it in each(Node.status, nodes)]
    cpu, snapshots = sum(counters("cpu_micros")), counters("snapshots_installed")
    links()
    times = arrivals(
        nodes,
        f"SELECT count(*) FROM certs WHERE id = 500 AND round = 19 AND region IN (SELECT value FROM json_each('{json.dumps(places)}'))",
        [[PLACES]],
        120,
    )
    taken = sorted(now - then for now, then in zip(counters("snapshots_installed"), snapshots))
    cores = (sum(counters("cpu_micros")) - cpu) / 1e6 / times[-1]
    say(
        f"median {times[len(times) // 2]:.1f} s, last {times[-1]:.1f} s; {taken[0]} to {taken[-1]} snapshots a node; the fleet used {cores:.1f} cores"
    )
    late = sum(it > 30 for it in times)
    return (
        late and f"{late} of {NODES} nodes lacked writes 30 s after the heal; the last had them after {times[-1]:.0f} s"
    )


main(case)
