"""Records a fleet's clients under faults, and judges the record. README.md has the details."""

import argparse
import json
import multiprocessing
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from functools import partial
from pathlib import Path
from typing import Any

import workload
from clients import Clients
from judge import Judge, read_record
from nodes import Client, Fleet, Node, attempt, wait_for

FAULTS = "power,power,blackout,kill,kill,stop,pause,cut,cut,leader,loss,wipe,image,follower,full,away"
# The seconds by which the last follower is to lag, and those without a fault at the end.
DELAY, LAST_CALM = 3, 20
CHANGES = [
    ("ALTER TABLE acct ADD COLUMN x INT DEFAULT 7", "ALTER TABLE acct DROP COLUMN x"),
    ("CREATE INDEX extra ON slot (pad)", "DROP INDEX extra"),
    ("CREATE INDEX more ON acct (n, tag)", "DROP INDEX more"),
    ("ALTER TABLE mesh ADD COLUMN y TEXT", "ALTER TABLE mesh DROP COLUMN y"),
    ("CREATE INDEX names_id ON names (id)", "DROP INDEX names_id"),
    ("CREATE TABLE spare (k INT PRIMARY KEY)", "DROP TABLE spare"),
]


class Run:
    def __init__(self, load: Any) -> None:
        self.load, self.rng = load, random.Random(load.seed)
        self.fleet = Fleet(load.previous or load.binary, load.dir, has_disks=True)
        self.fleet.has_dns = not load.previous
        self.done, self.give_up = multiprocessing.Event(), multiprocessing.Event()
        self.lines: list[dict[str, Any]] = []
        self.paths: Counter[str] = Counter()

    def note(self, kind: str, **rest: Any) -> None:
        self.lines.append({"kind": kind, "t0": time.time(), "t1": time.time(), **rest})

    def demand(self, promise: str, holds: object, evidence: object) -> None:
        self.note("end", promise=promise, holds=bool(holds), evidence=str(evidence))

    def set_up(self) -> None:
        members = self.fleet.up(self.load.nodes)
        client = Client(members[0].port, 60)
        status, reply = client.call(
            "/v1/migrations",
            workload.PLAIN_SCHEMA if self.load.previous else workload.SCHEMA,
        )
        assert status == 200, reply

        def is_written(sql: str) -> bool:
            return client.call("/v1/transactions", [sql])[0] == 200

        for sql in [
            *map(workload.fill, range(self.load.owners)),
            "INSERT INTO counter VALUES (0, 0)",
        ]:
            assert wait_for(partial(is_written, sql), 20)
        if not self.load.previous:
            self.fleet.add(members[:3]).start()
            self.fleet.add([self.fleet.nodes[-1], members[-1]]).start()
            late = self.fleet.add(members[1:3])
            late.delay = DELAY
            late.start()
        assert wait_for(
            lambda: all(
                Client(it.port).rows("SELECT n FROM counter") for it in self.fleet.nodes
            ),
            60,
        )

    def count_paths(self, nodes: list[Node]) -> None:
        """Adds what these runs of nodes have done. Call it before they end."""
        for node in nodes:
            counters = (
                Client(node.port, 1).call("/v1/status?brief")[1].get("counters", {})
            )
            for name in (
                "writes_evaluated",
                "writes_run_again",
                "rows_applied",
                "rows_through_sql",
            ):
                self.paths[name] += counters.get(name, 0)
            for task in Path(f"/proc/{node.process and node.process.pid}/task").glob(
                "*"
            ):
                try:
                    name, fields = (task / "stat").read_text().split("(")[1].split(")")
                except OSError:
                    continue
                if name in ("lane", "publisher", "writer"):
                    self.paths[f"{name}_cpu_ms"] += 10 * sum(
                        map(int, fields.split()[11:13])
                    )

    def fault(self, what: str) -> None:
        fleet, rng = self.fleet, self.rng
        members = fleet.members
        nodes = rng.sample(members, rng.randint(1, max(1, len(members) // 2)))
        length = rng.choice([0.2, 1, 3, 6, 12 if what == "cut" else 2])
        if what == "away":
            what, nodes, length = rng.choice(["kill", "pause", "cut"]), nodes[:1], 14
        elif what == "leader":
            status = json.dumps(
                Client(rng.choice(members).port, 2).call("/v1/status")[1]
            )
            nodes = [
                it for it in members if f'"leader": "{it.name}"' in status
            ] or nodes
            what = rng.choice(["power", "kill", "pause", "cut"])
        elif what == "blackout":
            what, nodes = "power", list(members)
        elif what == "follower":
            what, nodes = (
                rng.choice(["kill", "stop", "pause", "power", "full"]),
                [rng.choice(fleet.nodes[len(members) :] or members)],
            )
        elif what in ("wipe", "image"):
            nodes = members[self.load.owners :][-1:]
        if what == "image":
            nodes[0].take_image()
            time.sleep(rng.uniform(2, 8))
        print(time.strftime("%T"), what, *(it.name for it in nodes), flush=True)
        if what in ("power", "kill", "stop", "wipe", "image"):
            self.count_paths(nodes)
        self.note("fault", what=what, nodes=[it.name for it in nodes])
        fault, is_one_way = self.lines[-1], what == "cut" and rng.random() < 0.3
        self.strike(what, nodes, is_one_way)
        fault |= {"struck": time.time(), "is_one_way": is_one_way}
        time.sleep(length)
        fault["lifted"] = time.time()
        fleet.set_links("")
        for node in nodes:
            (node.disk / "ballast").unlink(missing_ok=True)
            # The last node keeps the fleet at the earlier format, so that the others can go back.
            if self.load.previous and node is not members[-1]:
                node.binary = rng.choice(
                    [self.load.binary, self.load.binary, self.load.previous]
                )
            node.start()
        self.demand(
            "nodes return",
            wait_for(lambda: all(it.is_ready() for it in nodes), 90),
            (what, time.strftime("%T")),
        )
        fault["t1"] = time.time()
        time.sleep(rng.uniform(1, 5))

    def strike(self, what: str, nodes: list[Node], is_one_way: bool) -> None:
        if what == "cut":
            self.fleet.cut(nodes, is_one_way)
        elif what == "loss":
            self.fleet.set_links("loss_percent = 20\njitter_ms = 20\n")
        for node in nodes if what == "power" else []:
            node.lose_power()
        for node in nodes:
            if what == "power":
                node.boot()
            elif what == "image":
                node.boot(from_image=True)
            elif what == "pause":
                node.signal(signal.SIGSTOP)
            elif what == "stop":
                node.stop()
            elif what in ("kill", "wipe"):
                node.kill()
            elif what == "full":
                room = (
                    shutil.disk_usage(node.disk).free
                    - self.rng.choice([0, 4, 40]) * 2**20
                )
                attempt("fallocate", "-l", str(room), node.disk / "ballast")
            if what == "wipe":
                shutil.rmtree(node.dir)

    def operate(self) -> None:
        """Changes the schema, and compacts files, beside the load."""
        rng = random.Random(self.load.seed)
        while not self.done.wait(rng.uniform(2, 9)):
            client = Client(rng.choice(self.fleet.members).port, 30)
            if rng.random() < 0.2:
                self.paths["compactions"] += (
                    client.call("/v1/compact", method="POST")[0] == 200
                )
            else:
                changes = (
                    client.call("/v1/migrations", [it])[0] == 200
                    for it in rng.choice(CHANGES)
                )
                self.paths["schema_changes"] += any(changes)

    def render(self) -> subprocess.Popen[bytes]:
        root, words = self.fleet.root, []
        (root / "rendered").touch()
        for name, sql in (
            ("a", "SELECT n FROM counter"),
            ("b", "SELECT count(*) AS n FROM echo"),
        ):
            (root / f"{name}.j2").write_text('{{ sql("' + sql + '")[0].n }} ')
            words.append(f"{name}.j2:{name}.txt:(cat a.txt b.txt; echo) >> rendered")
        command = [
            self.load.binary,
            "template",
            "--min-interval=1",
            "--url",
            self.fleet.nodes[-1].url(),
            *words,
        ]
        return subprocess.Popen(
            command, cwd=root, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )

    def await_empty(self, *tables: str) -> bool:
        sql = " UNION ".join(f"SELECT 1 FROM {it}" for it in tables)
        return wait_for(
            lambda: all(Client(it.port).rows(sql) == [] for it in self.fleet.nodes), 30
        )

    def retire_wiped(self) -> None:
        """Until then their leases are only hidden, and a node that has booted refuses old keys."""
        if not self.load.previous:
            self.demand(
                "no dead agent's lease stays live",
                self.await_empty("meshrow_live_leases"),
                "",
            )
        operator = Client(self.fleet.nodes[0].port)
        for member in re.findall(
            "member retire ([0-9a-f]{16})", str(operator.call("/v1/status"))
        ):
            operator.call(f"/v1/members/{member}/retire?disk_lost=true", method="POST")

    def settle(self) -> None:
        nodes, began = self.fleet.nodes, time.time()

        def digests() -> set[str]:
            replies = [Client(it.port).call("/v1/digest") for it in nodes]
            return {
                json.dumps(it[1].get("tables", at)) for at, it in enumerate(replies)
            }

        self.await_empty("instances", "bans", "holds")
        self.demand(
            "converges within 30 s",
            wait_for(lambda: len(digests()) == 1, began + 30 - time.time()),
            digests(),
        )
        wait_for(lambda: len(digests()) == 1, 60)
        for node in nodes:
            for owner in range(self.load.owners):
                rows = Client(node.port).rows(
                    workload.probe(self.load.owners, owner, bool(self.load.previous))
                )
                self.demand("nodes return", rows, node.name)
                for row in rows or []:
                    self.note(
                        "read",
                        node=node.name,
                        way="http",
                        is_last=True,
                        **json.loads(row[0]),
                    )
            said = attempt(
                "sqlite3", "-readonly", node.dir / "data.db", "PRAGMA integrity_check"
            )
            self.demand("files are sound", said.stdout == "ok\n", (node.name, said))
            alarms = re.findall(
                r".*(?:panicked|met a bug|(?<!cloned or )damage|malformed|differ).*",
                node.log.read_text(),
            )
            self.demand(
                "no log tells of a bug or damage", not alarms, (node.name, alarms[:3])
            )
        self.count_paths(nodes)

    def play(self) -> None:
        self.set_up()
        delays = {it.name: it.delay for it in self.fleet.nodes}
        self.note("load", owners=self.load.owners, size=self.load.size, delays=delays)
        clients = [
            Clients(it, self.load, self.done, self.give_up) for it in self.fleet.nodes
        ]
        processes = [
            multiprocessing.Process(target=it.run, daemon=True) for it in clients
        ]
        for process in processes:
            process.start()
        operator, template = threading.Thread(target=self.operate), self.render()
        operator.start()
        try:
            end = time.time() + self.load.seconds
            time.sleep(5)
            while time.time() < end:
                self.fault(self.rng.choice(self.load.faults.split(",")))
            time.sleep(LAST_CALM)
        finally:
            self.done.set()
            template.kill()
        self.retire_wiped()
        wait_for(lambda: not any(it.is_alive() for it in processes), 90)
        self.give_up.set()
        for process in processes:
            process.join()
        operator.join()
        for line in (self.fleet.root / "rendered").open():
            self.note("rendered", numbers=line.split())
        if (fences := self.fleet.root / "fences").exists():
            for line in fences.open():
                fence, holder = map(int, line.split())
                self.note("fence", fence=fence, holder=holder)
        self.settle()


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("dir", type=Path)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--seconds", type=int, default=90)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument(
        "--owners", type=int, default=2, help="how many of them take the heavy writes"
    )
    parser.add_argument(
        "--writers", type=int, default=16, help="clients of each of those"
    )
    parser.add_argument(
        "--size", type=int, default=20, help="the mean of a transaction's statements"
    )
    parser.add_argument(
        "--pause",
        type=float,
        default=0.05,
        help="the mean of a client's seconds between two",
    )
    parser.add_argument("--faults", default=FAULTS)
    parser.add_argument(
        "--previous",
        help="0.5.0, to which nodes go back and forth. All tables are then plain",
    )
    run = Run(parser.parse_args())
    print(run.load, flush=True)
    try:
        run.play()
    finally:
        run.fleet.down()
        (run.fleet.root / "run.jsonl").write_text(
            "".join(json.dumps(it) + "\n" for it in run.lines)
        )
    print("paths:", dict(run.paths))
    return Judge(read_record(run.fleet.root)).run().report()


if __name__ == "__main__":
    sys.exit(not main())
