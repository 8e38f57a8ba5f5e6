"""A returning region's backlog of 27 MB takes over 30 s to reach 59 others.

The fleet's file has 130 MB. This needs about 12 GB of disk.
The account is in journal/bugs/, under the same name.
"""

import os
import time

from common import CONTROL, Node, arrivals, each, fleet, links, main, say, spread

NODES, PLACES, FILE_MB, MB, WAN_MBIT = (
    int(os.environ.get(name, usual))
    for name, usual in (("NODES", 60), ("REGIONS", 60), ("FILE_MB", 130), ("MB", 27), ("WAN_MBIT", 300))
)
FIFTY = "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 50) "


def load(founder):
    founder.migrate(
        "CREATE TABLE old (id INTEGER NOT NULL PRIMARY KEY, body BLOB)",
        "CREATE TABLE certs (id INTEGER NOT NULL PRIMARY KEY, pem BLOB)",
    )
    for at in range(FILE_MB):
        founder.write([FIFTY + "INSERT INTO old SELECT ? + i, zeroblob(20000) FROM s", [at * 50]])


def case():
    nodes = fleet(spread(NODES, PLACES), first=load)
    origin = nodes[16]
    links(*[] if CONTROL else [([origin.region], None)], wan_mbit=WAN_MBIT)
    time.sleep(6)
    for at in range(MB * 10):
        origin.write([FIFTY + "INSERT INTO certs SELECT ? + i, randomblob(2000) FROM s", [at * 50]])
        time.sleep(0.03)
    sent = lambda: [it["counters"]["peer_bytes_out"] for it in each(Node.status, nodes)]
    before = sent()
    links(wan_mbit=WAN_MBIT)
    times = arrivals(nodes, "SELECT max(id) FROM certs", [[MB * 500]], 120)
    most = sorted(round((now - then) / 1e6) for now, then in zip(sent(), before))[::-1]
    late = sum(it > 30 for it in times)
    say(
        f"median {times[len(times) // 2]:.1f} s, last {times[-1]:.1f} s; the busiest nodes sent {most[:4]} MB for a backlog of {MB} MB"
    )
    return (
        late and f"{late} of {NODES} nodes lacked writes 30 s after the heal; the last had them after {times[-1]:.0f} s"
    )


main(case)
