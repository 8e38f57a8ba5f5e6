"""Times writes from a node's own machine, so that it needs no clock but its own.

Usage: probe.py LOCAL_URL SECONDS ORIGIN_URL...    The fleet needs the table `probed (id INTEGER PRIMARY KEY)`.
Prints one JSON line for each write: when it was due, its kind, and its milliseconds.
"""

import http.client
import json
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

RATE = 30
KINDS = ["plain", "plain", "strict", "lag"]
mine = threading.local()


def post(url: str, path: str, body: object) -> bytes:
    if url not in vars(mine):
        vars(mine)[url] = http.client.HTTPConnection(
            url.removeprefix("http://"), timeout=90
        )
    connection = vars(mine).pop(url)
    connection.request(
        "POST", path, json.dumps(body), {"content-type": "application/json"}
    )
    response = connection.getresponse()
    reply: bytes = response.read()
    vars(mine)[url] = connection
    if response.status != 200:
        raise OSError(reply)
    return reply


def write(kind: str, due: float, local: str, origin: str) -> None:
    sql = [f"INSERT INTO probed VALUES ({random.getrandbits(62)})"]
    line: dict[str, object] = {"at": round(due, 3), "kind": kind}
    began = time.time()
    try:
        if kind == "lag":
            token = json.loads(post(origin, "/v1/transactions", sql))["token"]
            line["acked"] = round((time.time() - began) * 1e3, 2)
            post(local, f"/v1/queries?timeout=60&after={token}", "SELECT 1")
        else:
            post(local, "/v1/transactions" + "?strict=true" * (kind == "strict"), sql)
    except (OSError, http.client.HTTPException) as error:
        line["error"] = str(error)[:80]
    line["ms"] = round((time.time() - began) * 1e3, 2)
    sys.stdout.write(json.dumps(line) + "\n")


def main() -> None:
    local, seconds, *origins = sys.argv[1:]
    due = began = time.time()
    with ThreadPoolExecutor(400) as pool:
        while (due := due + random.expovariate(RATE)) < began + float(seconds):
            time.sleep(max(0, due - time.time()))
            pool.submit(write, random.choice(KINDS), due, local, random.choice(origins))


main()
