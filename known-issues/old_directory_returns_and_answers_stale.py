"""A node that ran on another directory, and returns to its old one, answers from that while it is cut off.

The account is in journal/bugs/, under the same name.
"""

import os
import shutil
import signal

from fleets import fleet, links, main, need, until


def case() -> str | None:
    first, *_, node = fleet(["iad"] * 5)
    first.migrate("CREATE TABLE certs (k TEXT PRIMARY KEY)")
    first.write("INSERT INTO certs VALUES ('revoked')")
    need(until(lambda: node.rows("SELECT k FROM certs"), 30), "the row did not spread")
    node.kill(signal.SIGTERM)
    os.rename(node.dir, node.dir + ".old")
    need(until(node.start().healthy, 60), "it did not rejoin")
    node.ok("/v1/transactions?strict=true", ["DELETE FROM certs"])
    node.kill(signal.SIGTERM)
    shutil.rmtree(node.dir)
    os.rename(node.dir + ".old", node.dir)
    links(([node], None))
    node.start()
    return "it shows a row that it deleted" if until(lambda: node.rows("SELECT k FROM certs"), 10) else None


main(case)
