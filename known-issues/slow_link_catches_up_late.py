"""A node that missed 3 MB takes over 30 s to catch up over a link that carries them in 12 s.

The account is in journal/bugs/, under the same name.
"""

from common import arrivals, fleet, links, main, spread


def case():
    nodes = fleet(spread(3, 3))
    origin, absent = nodes[0], nodes[2]
    token = origin.migrate("CREATE TABLE certs (id INTEGER PRIMARY KEY, pem BLOB)")
    absent.ok(f"/v1/queries?after={token}", "SELECT 1")
    links(([absent], None))
    for key in range(750):
        origin.write(f"INSERT INTO certs VALUES ({key}, randomblob(4000))")
    arrivals(nodes[:2], "SELECT count(*) FROM certs", [[750]], 60)
    links(wan_mbit=2)
    took = arrivals(nodes, "SELECT count(*) FROM certs", [[750]], 90)[-1]
    return took > 30 and f"the node had caught up after {took:.0f} s"


main(case)
