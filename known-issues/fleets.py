"""For the scripts that need peers: a fleet of real nodes on free ports in a temporary directory, and its links file.

The binary comes from $MESHROW. Exit status: 1 while the bug is there, 0 once the promise holds,
2 if the case could not be staged.
"""

import atexit
import collections
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

BIN = os.environ.get("MESHROW") or sys.exit(print("set $MESHROW to the binary") or 2)
CONTROL = "--control" in sys.argv
SECRET = "0123456789abcdef0123456789abcdef"
TMP = tempfile.mkdtemp(prefix="meshrow-fleet-")
START = time.time()
_children, _ports, _pool = [], set(), ThreadPoolExecutor(32)


class Unstaged(Exception):
    pass


@atexit.register
def _clean():
    for child in _children:
        if child.poll() is None:
            child.kill()
    for child in _children:
        child.wait()
    shutil.rmtree(TMP, ignore_errors=True)


def say(*words):
    print(f"[{time.time() - START:5.1f}]", *words, flush=True)


def need(holds, complaint):
    if not holds:
        raise Unstaged(complaint)


def until(test, seconds, step=0.1):
    end = time.time() + seconds
    while not test():
        if time.time() > end:
            return False
        time.sleep(step)
    return True


def each(work, items):
    return list(_pool.map(work, items))


def main(case):
    """`case` returns a description of the broken promise, or None."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        broken = case()
    except Exception as error:  # noqa: BLE001 (no error may pass for the bug)
        if not isinstance(error, Unstaged):
            traceback.print_exc()
        print(f"NOT STAGED: {error}")
        sys.exit(2)
    say(f"load average {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")
    print(f"BUG: {broken}" if broken else "OK: the promise holds")
    sys.exit(1 if broken else 0)


def free_port():
    """A free port below those that the kernel gives to outgoing connections, of which a fleet makes thousands."""
    low, high = map(int, os.environ.get("PORTS", "21000-23999").split("-"))
    while True:
        port = random.randint(low, high)
        with socket.socket() as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp:
            try:
                tcp.bind(("127.0.0.1", port))
                udp.bind(("127.0.0.1", port))
            except OSError:
                continue
        if port not in _ports:
            _ports.add(port)
            return port


def links(*cuts, **settings):
    """Replaces the links file. A cut is (from, to) or (from, to, "one way"), each a list of names; None means the rest."""
    text = "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
    for one, other, *one_way in cuts:
        text += "[[cuts]]\n" + "".join(
            f"{key} = {json.dumps([str(it) for it in names])}\n"
            for key, names in (("from", one), ("to", other))
            if names
        )
        text += "one_way = true\n" if one_way else ""
    with open(f"{TMP}/links.new", "w") as file:
        file.write(text)
    os.replace(f"{TMP}/links.new", f"{TMP}/links.toml")
    time.sleep(0.1)


class Node:
    def __init__(self, name, region, seeds=(), flags=(), cores=None):
        if not os.path.exists(f"{TMP}/links.toml"):
            links()
        self.name, self.region, self.cores, self.process, self.paused = name, region, cores, None, False
        self.port, self.peer, self.dir = free_port(), free_port(), f"{TMP}/{name}"
        self.url = f"http://127.0.0.1:{self.port}"
        self.args = [
            "--dir",
            self.dir,
            "--name",
            name,
            "--http",
            f"127.0.0.1:{self.port}",
            "--peer",
            f"127.0.0.1:{self.peer}",
            "--secret",
            SECRET,
            "--links",
            f"{TMP}/links.toml",
            *flags,
            *(["--region", region] if region else []),
        ]
        for seed in seeds:
            self.args += ["--seed", f"127.0.0.1:{seed.peer}"]
        if not seeds:
            subprocess.run([BIN, "init", *self.args], check=True, capture_output=True)

    def __repr__(self):
        return self.name

    def start(self):
        pin = ["taskset", "-c", self.cores] if self.cores else []
        with open(f"{self.dir}.log", "a") as log:
            self.process = subprocess.Popen([*pin, BIN, "node", *self.args], stdout=log, stderr=log)
        _children.append(self.process)
        return self

    def kill(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        self.process.wait()
        self.paused = False

    def pause(self, paused=True):
        self.paused = paused
        self.process.send_signal(signal.SIGSTOP if paused else signal.SIGCONT)

    def runs(self):
        return self.process and self.process.poll() is None and not self.paused

    def log(self):
        return open(f"{self.dir}.log").read()

    def call(self, path, body=None, timeout=10):
        link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout)
        try:
            link.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body))
            reply = link.getresponse()
            return reply.status, reply.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error)
        finally:
            link.close()

    def ok(self, path, body=None):
        status, text = self.call(path, body, 120)
        need(status == 200, f"{self.name} answered {status} to {str(body or path)[:150]}: {text[:300]}")
        return text

    def healthy(self):
        return self.call("/v1/health")[0] == 200

    def migrate(self, *ddl):
        return json.loads(self.ok("/v1/migrations", ddl))["token"]

    def write(self, *statements):
        return json.loads(self.ok("/v1/transactions", statements))["token"]

    def rows(self, statement):
        """The rows, or None if the node gives no answer."""
        status, text = self.call("/v1/queries", statement)
        if status == 200 and '{"eoq"' in text:
            return [json.loads(line)["row"][1] for line in text.split("\n") if line.startswith('{"row"')]

    def status(self, brief=True):
        status, text = self.call("/v1/status" + "?brief" * brief)
        return json.loads(text) if status == 200 else collections.defaultdict(lambda: None)

    def members(self):
        return json.loads(self.ok("/v1/members"))["members"]


def fleet(regions, flags=(), cores=None, first=None):
    """One node for each entry of `regions`. It returns when all answer and the voters are seated.
    `first` is called with the founder before the others join."""
    nodes = []
    while len(nodes) < len(regions):
        wave = range(len(nodes), min(len(regions), len(nodes) + min(30, max(1, 2 * len(nodes)))))
        wave = [Node(f"n{at}", regions[at], nodes[:3], flags, cores and cores[at]).start() for at in wave]
        need(
            until(lambda wave=wave: all(each(Node.healthy, wave)), 90),
            "the fleet did not start: " + wave[0].log()[-300:],
        )
        nodes += wave
        if first and len(nodes) == 1:
            first(nodes[0])
    need(
        until(lambda: sum(it["voter"] for it in nodes[0].members()) >= min(3, len(nodes) - (len(nodes) == 2)), 60),
        "no voters were seated",
    )
    return nodes
