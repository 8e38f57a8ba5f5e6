"""One node's clients. Each writes down what it sent and got back, with the times."""

import http.client
import itertools
import json
import os
import random
import re
import socket
import subprocess
import threading
import time
import uuid
from collections.abc import Callable
from datetime import UTC, datetime
from multiprocessing.synchronize import Event
from typing import Any

import workload
from nodes import Client, Node, Reply, attempt

TTL, LOCK_TTL = 3, 6
IN_DOUBT = ("unknown_outcome", "unconfirmed")


def new_key() -> str:
    bits = int.from_bytes(os.urandom(10)) | int(time.time() * 1000) << 80
    return str(uuid.UUID(int=bits & ~(0xF << 76 | 3 << 62) | 7 << 76 | 2 << 62))


def deadline(at: float) -> str:
    return datetime.fromtimestamp(at, UTC).strftime("%Y-%m-%d %H:%M:%S.%f")


class Clients:
    def __init__(self, node: Node, load: Any, done: Event, give_up: Event) -> None:
        self.node, self.load, self.done, self.give_up = node, load, done, give_up
        self.number = node.fleet.nodes.index(node)
        self.ids = itertools.count(load.seed % 1000 * 10**9 + self.number * 10**7)
        self.out, self.lock = (
            (node.fleet.root / f"{node.name}.jsonl").open("w"),
            threading.Lock(),
        )

    def run(self) -> None:
        jobs: list[Callable[[Client], None]] = [self.read, self.read_file, self.listen]
        if not self.load.previous:
            jobs += [self.resolve]
        if not self.load.previous and not self.node.upstreams:
            jobs += [
                self.claim,
                self.claim,
                self.read_claims,
                self.register,
                self.ban,
                self.hold,
                self.take_lock,
            ]
        if self.number < self.load.owners:
            jobs += [self.write] * self.load.writers
        threads = [threading.Thread(target=self.repeat, args=[it]) for it in jobs]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        self.out.close()

    def repeat(self, job: Callable[[Client], None]) -> None:
        client = Client(self.node.port)
        while not self.done.is_set():
            try:
                job(client)
            except Exception as error:
                self.note("crash", time.time(), error=repr(error))
                raise

    def note(self, kind: str, began: float, **rest: Any) -> None:
        line = {
            "kind": kind,
            "node": self.node.name,
            "t0": began,
            "t1": time.time(),
            **rest,
        }
        with self.lock:
            self.out.write(json.dumps(line) + "\n")

    def insist(
        self, client: Client, statements: Any, anywhere: bool = False
    ) -> tuple[Reply, list[Any]]:
        """Repeats a keyed write until its outcome is known. Gives that, and the errors before it."""
        key = new_key()
        errors: list[Any] = []
        while True:
            status, reply = client.call("/v1/transactions", statements, key)
            is_doubt = reply.get("code") in IN_DOUBT or not status
            if reply.get("code") == "ConnectionRefusedError" and not errors:
                is_doubt = False
            is_final = status == 200 or reply.get("code") == "constraint"
            if is_final or not is_doubt and not errors:
                time.sleep(0 if is_final else 0.2)
                return (status, reply), errors
            errors.append(reply)
            if self.give_up.wait(0.3):
                return (0, {"code": "unresolved"}), errors
            if anywhere:
                client = Client(random.choice(self.node.fleet.members).port)

    def write(self, client: Client) -> None:
        id, began = next(self.ids), time.time()
        (status, reply), errors = self.insist(
            client, workload.ledger(self.number, id, self.load.size)
        )
        if status == 200:
            reply["results"] = [
                [it.get("rows_affected"), it.get("rows") or []]
                for it in reply["results"]
            ]
        self.note(
            "write",
            began,
            id=id,
            owner=self.number,
            status=status,
            reply=reply,
            errors=errors[-2:],
        )
        time.sleep(random.expovariate(1) * self.load.pause)

    def claim(self, client: Client) -> None:
        id, began = next(self.ids), time.time()
        (status, reply), errors = self.insist(client, workload.claim(id), anywhere=True)
        self.note("claim", began, id=id, status=status, reply=reply, errors=errors[-2:])
        time.sleep(random.random() * 0.1)

    def read_claims(self, client: Client) -> None:
        began = time.time()
        if rows := client.rows("SELECT n FROM counter", "?level=linearizable"):
            self.note("current", began, n=rows[0][0])
        time.sleep(0.1)

    def probe(self) -> str:
        return workload.probe(
            self.load.owners,
            random.randrange(self.load.owners),
            bool(self.load.previous),
        )

    def read(self, client: Client) -> None:
        began = time.time()
        status, lines = client.call("/v1/queries", self.probe())
        if status != 200:
            self.note("unread", began, way="http", reply=lines)
        else:
            self.note("read", began, way="http", **json.loads(lines[1]["row"][1][0]))
            if random.random() < 0.3:
                self.follow_token(
                    lines[-1]["eoq"]["token"], json.loads(lines[1]["row"][1][0])
                )
        time.sleep(random.random() * 0.5)

    def follow_token(self, token: str, seen: Any) -> None:
        other, began = random.choice(self.node.fleet.nodes), time.time()
        if rows := Client(other.port, 2).rows(
            self.probe(), f"?timeout=1&after={token}"
        ):
            self.note(
                "read",
                began,
                way="http",
                node=other.name,
                after=seen,
                **json.loads(rows[0][0]),
            )

    def read_file(self, client: Client) -> None:
        began, path = time.time(), self.node.dir / "data.db"
        was_ready = self.node.is_ready()
        read = attempt("sqlite3", "-readonly", path, self.probe())
        if was_ready and not read.returncode:
            self.note("read", began, way="file", **json.loads(read.stdout))
        elif was_ready:
            self.note(
                "unread",
                began,
                way="file",
                reply={"code": "file", "error": read.stderr[:200]},
            )
        time.sleep(0.5 + random.random())

    def listen(self, client: Client) -> None:
        owner = random.randrange(self.load.owners)
        queries = [
            f"SELECT count(*) FROM log WHERE o = {owner}",
            *workload.digests(owner)[:2],
        ]
        link, values = (
            http.client.HTTPConnection("127.0.0.1", self.node.port, timeout=8),
            [None] * 3,
        )
        try:
            link.request(
                "POST", "/v1/subscriptions/several?boundaries=true", json.dumps(queries)
            )
            for line in map(json.loads, link.getresponse()):
                at, event = line.get("of", (0, line))
                if "row" in event:
                    values[at] = event["row"][1][0]
                elif "change" in event and event["change"][0] != "delete":
                    values[at] = event["change"][2][0]
                elif "boundary" in event:
                    self.note(
                        "step",
                        time.time(),
                        owner=owner,
                        count=values[0],
                        sums=values[1:],
                    )
                if self.done.is_set():
                    break
        except (OSError, http.client.HTTPException, ValueError):
            pass
        link.close()
        time.sleep(1)

    def resolve(self, client: Client) -> None:
        question = b"\0\1\0\0\0\1\0\0\0\0\0\0\1c\7example\0\0\x10\0\1"
        began = time.time()
        with socket.socket(type=socket.SOCK_DGRAM) as link:
            link.settimeout(1)
            link.sendto(question, ("127.0.0.1", self.node.dns))
            try:
                answer = link.recv(1500)
                if answer[3] & 15 != 2:
                    self.note(
                        "dns",
                        began,
                        numbers=[int(it) for it in re.findall(rb"[ab]=(\d+)", answer)],
                    )
            except OSError:
                pass
        time.sleep(0.2)

    def register(self, client: Client) -> None:
        """An agent that renews its lease for a while, and then ends it or just goes."""
        id, began = next(self.ids), time.time()
        status, lease = client.call("/v1/leases", {"ttl": TTL})
        if status != 200:
            return time.sleep(0.3)
        path, renewed = "/v1/leases/" + lease["id"], began
        insert = [["INSERT INTO instances VALUES (?, ?)", [id, lease["id"]]]]
        is_inserted = client.call("/v1/transactions", insert)[0] == 200
        inserted, end, gone = time.time(), time.time() + random.random() * 12, None
        while time.time() < end and not gone and not self.done.wait(0.5):
            sent = time.time()
            status = client.call(path + "/renew", method="POST")[0]
            renewed, gone = (
                sent if status == 200 else renewed,
                time.time() if status == 410 else None,
            )
        until, silent = renewed + TTL, time.time()
        if random.random() < 0.4:
            until = min(until, time.time())
            client.call(path, method="DELETE")
        self.note("lease", began, id=id, renewed=renewed, gone=gone, silent=silent)
        if is_inserted:
            self.note("stays", inserted, id=id, table="instances", until=until)

    def ban(self, client: Client) -> None:
        id, until = next(self.ids), time.time() + 1 + random.random() * 6
        insert = [["INSERT INTO bans VALUES (?, ?)", [id, deadline(until)]]]
        if client.call("/v1/transactions", insert)[0] == 200:
            self.note("stays", time.time(), id=id, table="bans", until=until)
            self.note("deadline", time.time(), id=id, until=until)
        time.sleep(0.5)

    def take_lock(self, client: Client) -> None:
        """Its command keeps adding its fence to a file that all holders share. Some holders are killed."""
        turns, path = random.choice([2, 2, 10, 60]), self.node.fleet.root / "fences"
        line = f"echo $MESHROW_FENCE {next(self.ids)} >> {path}"
        script = f"for _ in $(seq {turns}); do {line}; sleep 0.1; done"
        flags = [f"--ttl={LOCK_TTL}", "--wait=3", f"--url={self.node.url()}"]
        command = [self.node.binary, "lock", "one", *flags, "--", "sh", "-c", script]
        began, patience = time.time(), random.choice([2] + [40] * 9)
        try:
            ended = subprocess.run(
                command, check=False, capture_output=True, text=True, timeout=patience
            )
            self.note("lock", began, status=ended.returncode, said=ended.stderr)
        except subprocess.TimeoutExpired:
            self.note("lock", began, status="killed")
        time.sleep(random.random())

    def hold(self, client: Client) -> None:
        """Renews a row of a linearizable table so late that a sweep may come first."""
        id, until = next(self.ids), time.time() + 1
        sql = "INSERT INTO holds VALUES (?2, ?1)"
        while not self.done.is_set():
            status, reply = client.call(
                "/v1/transactions", [[sql, [deadline(until), id]]]
            )
            if status != 200 or not reply["results"][0]["rows_affected"]:
                break
            self.note("stays", time.time(), id=id, table="bans", until=until)
            time.sleep(max(0, until - time.time() + random.uniform(-0.3, 0.3)))
            sql, until = "UPDATE holds SET until = ?1 WHERE id = ?2", time.time() + 1.5
        time.sleep(0.3)
