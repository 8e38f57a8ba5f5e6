"""A rolled-back disk makes up for a lost delete with unrelated writes, and shows the deleted row.

The account is in journal/bugs/, under the same name.
"""

import os
import shutil
import time

from fleets import fleet, links, main, need, until


def case() -> str | None:
    a, b, node, c, d = fleet(["iad"] * 5)
    need(until(lambda: sum(it["voter"] for it in a.members()) == 5, 30), "no five voters")
    a.migrate("CREATE TABLE certs (k TEXT PRIMARY KEY)", "CREATE TABLE other (k INT PRIMARY KEY)")
    a.write("INSERT INTO certs VALUES ('revoked')")
    # Until reports and seals have come to rest.
    time.sleep(20)
    node.pause()
    image = shutil.copytree(node.dir, node.dir + ".image")
    node.pause(False)
    links(([c, d], None))
    time.sleep(0.5)
    a.ok("/v1/transactions?strict=true", ["DELETE FROM certs"])
    need(until(lambda: node.rows("SELECT k FROM certs") == [], 5), "the node lacks the delete")
    node.kill()
    # The identity file stays, since a rollback of the whole disk would keep its inode.
    os.remove(f"{image}/identity")
    shutil.copytree(image, node.dir, dirs_exist_ok=True)
    links(([a, b], None))
    for key in range(10):
        c.write(f"INSERT INTO other VALUES ({key})")
    node.start()
    return "it shows a row that it had shown deleted" if until(lambda: node.rows("SELECT k FROM certs"), 10) else None


main(case)
