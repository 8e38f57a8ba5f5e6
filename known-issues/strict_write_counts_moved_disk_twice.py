"""One peer that boots at a new address counts as both copies of a strict write.

The account is in journal/bugs/, under the same name.
"""

import os
import threading
import time

from fleets import fleet, free_port, links, main, need, until


def case() -> str | None:
    origin, near, *far = fleet(["iad", "iad", "fra", "fra", "fra"])
    need(until(lambda: sum(it["voter"] for it in origin.members()) == 5, 30), "no five voters")
    origin.migrate("CREATE TABLE t (k INT PRIMARY KEY, v BLOB)")
    time.sleep(1)
    links(wan_mbit=1)
    replies, write = [], ["INSERT INTO t VALUES (1, randomblob(12000000))"]
    path = "/v1/transactions?strict=true&timeout=40"
    writer = threading.Thread(target=lambda: replies.append(origin.call(path, write, 60)))
    writer.start()
    need(until(lambda: near.rows("SELECT k FROM t"), 15), "the near peer did not get the write")
    time.sleep(2)
    mark = f"/dev/shm/meshrow-{os.geteuid()}-{near.status()['member']}"
    near.kill()
    os.remove(mark)
    near.args[near.args.index("--peer") + 1] = f"127.0.0.1:{free_port()}"
    near.start()
    writer.join()
    is_short = replies[0][0] == 200 and not any(it.rows("SELECT k FROM t") for it in far)
    return "a strict write was confirmed with one copy" if is_short else None


main(case)
