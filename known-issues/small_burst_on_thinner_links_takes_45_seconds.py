"""A burst of 4 MB takes over 30 s to reach 60 regions over links of 40 Mbit/s, with no fault.

One node commits 40 transactions of 100 KB. With --control the links have their usual speed.
The account is in journal/bugs/, under the same name.
"""

import os
import time

from common import CONTROL, Node, arrivals, each, fleet, links, main, say, spread

NODES, PLACES, MB, WAN_MBIT = (
    int(os.environ.get(name, usual)) for name, usual in (("NODES", 60), ("REGIONS", 60), ("MB", 4), ("WAN_MBIT", 40))
)
WRITE = "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 50) INSERT INTO certs SELECT ? + i, randomblob(2000) FROM s"


def case():
    nodes = fleet(spread(NODES, PLACES))
    nodes[0].migrate("CREATE TABLE certs (id INTEGER NOT NULL PRIMARY KEY, pem BLOB)")
    links() if CONTROL else links(wan_mbit=WAN_MBIT)
    time.sleep(6)
    counters = lambda name: [it["counters"][name] for it in each(Node.status, nodes)]
    sent = counters("peer_bytes_out")
    for at in range(MB * 10):
        nodes[16].write([WRITE, [at * 50]])
        time.sleep(0.03)
    times = arrivals(nodes, "SELECT max(id) FROM certs", [[MB * 500]], 120)
    most = sorted(round((now - then) / 1e6) for now, then in zip(counters("peer_bytes_out"), sent))[::-1]
    say(
        f"median {times[len(times) // 2]:.1f} s, last {times[-1]:.1f} s; the busiest nodes sent {most[:4]} MB for {MB} MB of rows"
    )
    late = sum(it > 30 for it in times)
    return (
        late
        and f"{late} of {NODES} nodes lacked writes 30 s after the last was acknowledged; the last had them after {times[-1]:.0f} s"
    )


main(case)
