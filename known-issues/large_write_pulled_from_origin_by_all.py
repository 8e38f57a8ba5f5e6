"""A transaction of 24 MB takes over 30 s to reach 60 regions, with no fault.

One node commits 12,000 rows of 2 KB. With --control it commits them in two transactions. It needs about 6 GB of disk.
The account is in journal/bugs/, under the same name.
"""

import os
import time

from common import CONTROL, arrivals, fleet, main, say, spread

NODES, PLACES, ROWS = (
    int(os.environ.get(name, usual)) for name, usual in (("NODES", 60), ("REGIONS", 60), ("ROWS", 12000))
)


def case():
    nodes = fleet(spread(NODES, PLACES))
    origin, parts = nodes[5], 2 if CONTROL else 1
    origin.migrate("CREATE TABLE certs (id INTEGER NOT NULL PRIMARY KEY, pem BLOB)")
    time.sleep(5)
    before = origin.status()["counters"]["peer_bytes_out"]
    for part in range(parts):
        origin.write(
            [
                "WITH RECURSIVE s(i) AS (SELECT ?1 UNION ALL SELECT i + 1 FROM s WHERE i < ?2) INSERT INTO certs SELECT i, randomblob(2000) FROM s",
                [part * ROWS // parts + 1, (part + 1) * ROWS // parts],
            ]
        )
    times = arrivals(nodes, "SELECT max(id) FROM certs", [[ROWS]], 120)
    sent = (origin.status()["counters"]["peer_bytes_out"] - before) / 1e6
    late = sum(it > 30 for it in times)
    say(
        f"median {times[len(times) // 2]:.1f} s, last {times[-1]:.1f} s; the origin sent {sent:.0f} MB for {ROWS / 500:.0f} MB of rows"
    )
    return (
        late
        and f"{late} of {NODES} nodes lacked the write 30 s after it was acknowledged; the last had it after {times[-1]:.0f} s"
    )


main(case)
