"""Holds a record to the promises. `python judge.py DIR` judges a kept one again, and tests the checks on it."""

import bisect
import itertools
import json
import sqlite3
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import workload
from clients import TTL

Line = dict[str, Any]
# The seconds after a fault from which the fleet counts as calm.
RECOVERY = 8
NO_REPLY = (
    "ConnectionRefusedError",
    "ConnectionResetError",
    "RemoteDisconnected",
    "BrokenPipeError",
    "TimeoutError",
    "IncompleteRead",
)
# Besides that, the manual allows these refusals of a sound request.
REFUSALS = {
    "write": ("constraint", "not_ready", "overloaded", "no_majority"),
    "claim": ("not_ready", "overloaded", "no_majority"),
    "unread": ("not_ready", "overloaded"),
}


class Floor:
    """The highest value that had been reached by each time."""

    def __init__(self, points: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(points)
        self.times = [it[0] for it in ordered]
        self.highest = [0, *itertools.accumulate((it[1] for it in ordered), max)]

    def at(self, time: float) -> int:
        return self.highest[bisect.bisect_left(self.times, time)]


class Judge:
    def __init__(self, lines: list[Line]) -> None:
        self.of: dict[str, list[Line]] = defaultdict(list)
        for line in sorted(lines, key=lambda it: it["t0"]):
            self.of[line["kind"]].append(line)
        self.load = self.of["load"][0]
        self.checked: Counter[str] = Counter()
        self.broken: dict[str, list[str]] = defaultdict(list)

    def expect(self, promise: str, holds: object, *evidence: object) -> None:
        self.checked[promise] += 1
        if not holds:
            self.broken[promise].append(" ".join(str(it)[:400] for it in evidence))

    def run(self) -> "Judge":
        for owner in range(self.load["owners"]):
            self.ledger(owner)
        self.claims()
        self.mortal_rows()
        self.deadlines()
        self.locks()
        self.refusals()
        for line in self.of["crash"]:
            self.expect("the recorder ran", False, line)
        for line in self.of["end"]:
            self.expect(line["promise"], line["holds"], line["evidence"])
        for line in self.of["write"] + self.of["claim"]:
            self.expect(
                "a retry learns the outcome",
                line["reply"].get("code") != "unresolved",
                line,
            )
        return self

    def disk(self, line: Line) -> tuple[str, int]:
        """A node on another disk is another node, and a read that spans the change is of neither."""
        wipes = [
            it
            for it in self.of["fault"]
            if it["what"] in ("wipe", "image") and line["node"] in it["nodes"]
        ]
        before, by = (sum(it["t0"] < line[end] for it in wipes) for end in ("t0", "t1"))
        return line["node"], before if before == by else -id(line)

    def is_left_alone(self, node: str, t0: float, t1: float) -> bool:
        """Whether nothing but the network has troubled this node."""
        faults = (
            it
            for it in self.of["fault"]
            if node in it["nodes"] and it["what"] not in ("cut", "loss")
        )
        return not any(it["t0"] < t1 and t0 < it["t1"] for it in faults)

    def is_calm(self, t0: float, t1: float) -> bool:
        return not any(
            it["t0"] < t1 and t0 < it["t1"] + RECOVERY for it in self.of["fault"]
        )

    def reads(self) -> dict[tuple[str, int], list[Line]]:
        """By node. A file may be old while its node is down, so those reads are left out."""
        found = defaultdict(list)
        for read in self.of["read"]:
            faults = (it for it in self.of["fault"] if read["node"] in it["nodes"])
            if read["way"] != "file" or not any(
                read["t0"] < it["t0"] + 2 and it["t0"] < read["t1"] for it in faults
            ):
                found[self.disk(read)].append(read)
        return found

    def replay(
        self, db: sqlite3.Connection, statements: list[Any], results: list[Any]
    ) -> list[Any]:
        """Gives the statements whose results plain SQLite does not give."""
        wrong: list[Any] = [("the number of results",)] * (
            len(statements) != len(results)
        )
        for (sql, values), (count, rows) in zip(statements, results):
            if " mesh " not in sql:
                expected = [list(it) for it in db.execute(sql, values)]
                changed = db.execute("SELECT changes()").fetchone()[0]
                wrong += [(sql, values, count, rows, changed, expected)] * (
                    (count, rows) != (changed, expected)
                )
        return wrong

    def model(self, owner: int) -> sqlite3.Connection:
        db = sqlite3.connect(":memory:")
        db.executescript(";".join(workload.OWNED) + "; PRAGMA recursive_triggers = ON")
        db.executescript(
            "CREATE TABLE sums (s0, s1, s2, s3); INSERT INTO sums VALUES (0, 0, 0, 0)"
        )
        for at, (source, term) in enumerate(workload.DIGESTS.items()):
            new, old = (f"({term.format(it)})" for it in ("new.", "old."))
            for verb, change in (
                ("INSERT", f"+ {new}"),
                ("DELETE", f"- {old}"),
                ("UPDATE", f"+ {new} - {old}"),
            ):
                body = f"UPDATE sums SET s{at} = s{at} {change}"
                db.execute(
                    f"CREATE TRIGGER {verb}{at} AFTER {verb} ON {source.split()[0]} BEGIN {body}; END"
                )
        db.execute(workload.fill(owner))
        return db

    def ledger(self, owner: int) -> None:
        writes = [
            it
            for it in self.of["write"]
            if it["owner"] == owner and it["status"] == 200
        ]
        started: dict[str, float] = {}
        for write in writes:
            actor = write["reply"]["actor_id"]
            started[actor] = min(
                started.get(actor, float("inf")),
                int(write["reply"]["token"].split("-")[1].split(".")[0], 16),
            )
        writes.sort(
            key=lambda it: (started[it["reply"]["actor_id"]], it["reply"]["version"])
        )
        db = self.model(owner)
        states = [list(db.execute("SELECT * FROM sums").fetchone())]
        acknowledged = Floor((it["t1"], at + 1) for at, it in enumerate(writes))
        for at, write in enumerate(writes):
            statements = workload.ledger(owner, write["id"], self.load["size"])
            wrong = self.replay(db, statements, write["reply"]["results"])
            self.expect(
                "one node's transactions are serial", not wrong, write["id"], wrong
            )
            self.expect(
                "and in real time's order",
                acknowledged.at(write["t0"]) <= at,
                write["id"],
            )
            states.append(list(db.execute("SELECT * FROM sums").fetchone()))

        def is_state(count: int, sums: list[int]) -> bool:
            return count < len(states) and states[count][: len(sums)] == sums

        for read in (it for it in self.of["read"] if it["owner"] == owner):
            promise = f"whole and ordered, by {read['way']}" + " on followers" * (
                read["node"][0] == "f"
            )
            self.expect(promise, is_state(read["counts"][owner], read["sums"]), read)
        for step in (it for it in self.of["step"] if it["owner"] == owner):
            self.expect(
                "whole and ordered, in subscriptions",
                is_state(step["count"], step["sums"]),
                step,
            )
        for (node, _), reads in self.reads().items():
            shown = Floor((it["t1"], it["counts"][owner]) for it in reads)
            for read in reads:
                count = read["counts"][owner]
                self.expect(
                    "forward",
                    count >= shown.at(read["t0"]),
                    owner,
                    shown.at(read["t0"]),
                    read,
                )
                if node == f"n{owner}":
                    self.expect(
                        "saved, and read at once",
                        count >= acknowledged.at(read["t0"]),
                        read,
                    )
                if (delay := self.load["delays"][node]) and 0 < count <= len(writes):
                    self.expect(
                        "a delay is kept",
                        writes[count - 1]["t0"] + delay <= read["t1"],
                        read,
                    )
                if "after" in read:
                    self.expect("tokens", count >= read["after"]["counts"][owner], read)
                if read.get("is_last"):
                    self.expect(
                        "just the acknowledged writes are there",
                        count == len(writes),
                        len(writes),
                        read,
                    )

    def claims(self) -> None:
        claims = [it for it in self.of["claim"] if it["status"] == 200]
        for claim in claims:
            claim["n"] = claim["reply"]["results"][0]["rows"][0][0]
        claims.sort(key=lambda it: it["n"])
        db, names = sqlite3.connect(":memory:"), [0]
        db.executescript(
            ";".join(
                [*workload.CLAIMED, workload.ECHO, "INSERT INTO counter VALUES (0, 0)"]
            )
        )
        for claim in claims:
            results = [
                [it["rows_affected"], it.get("rows") or []]
                for it in claim["reply"]["results"]
            ]
            wrong = self.replay(db, workload.claim(claim["id"]), results)
            self.expect("claims are serial", not wrong, claim["id"], wrong)
            names.append(
                db.execute(
                    "SELECT ifnull(sum(name * ip + id % 1009), 0) FROM names"
                ).fetchone()[0]
            )
        for claim in self.of["claim"]:
            self.expect(
                "a key claims once", claim["reply"].get("code") != "constraint", claim
            )
        known = Floor((it["t1"], it["n"]) for it in claims + self.of["current"])
        for claim in claims:
            self.expect(
                "linearizable writes", claim["n"] > known.at(claim["t0"]), claim
            )
        for read in self.of["current"]:
            self.expect(
                "linearizable reads",
                read["n"] >= known.at(read["t0"]),
                known.at(read["t0"]),
                read,
            )
        for answer in self.of["dns"]:
            self.expect(
                "whole, in DNS",
                len(answer["numbers"]) == 2 and len(set(answer["numbers"])) == 1,
                answer,
            )
        answers = defaultdict(list)
        for answer in (it for it in self.of["dns"] if it["numbers"]):
            answers[self.disk(answer)].append(answer)
        for of_node in answers.values():
            shown = Floor((it["t1"], it["numbers"][0]) for it in of_node)
            for answer in of_node:
                self.expect(
                    "forward, in DNS",
                    answer["numbers"][0] >= shown.at(answer["t0"]),
                    answer,
                )
        for line in self.of["rendered"]:
            self.expect("whole, in templates", len(set(line["numbers"])) == 1, line)
        for older, newer in itertools.pairwise(self.of["rendered"]):
            self.expect(
                "forward, in templates",
                int(older["numbers"][0]) <= int(newer["numbers"][0]),
                older,
                newer,
            )
        for disk, reads in self.reads().items():
            own = [
                (it["t1"], it["n"])
                for it in claims
                if not it["errors"] and self.disk(it) == disk
            ]
            shown = Floor([*own, *((it["t1"], it["claims"][0]) for it in reads)])
            for read in reads:
                n = read["claims"][0]
                is_whole = read["claims"] == [n] * 3 and names[n : n + 1] == [
                    read["names"]
                ]
                self.expect("claims show whole", is_whole, read)
                self.expect("claims go forward", n >= shown.at(read["t0"]), read)
                if "after" in read:
                    self.expect("tokens", n >= read["after"]["claims"][0], read)
                if read.get("is_last"):
                    self.expect(
                        "just the acknowledged claims are there",
                        n == len(claims),
                        len(claims),
                        read,
                    )

    def mortal_rows(self) -> None:
        for lease in (
            it for it in self.of["lease"] if it["gone"] and self.disk(it)[1] >= 0
        ):
            self.expect(
                "a lease lasts its TTL", lease["gone"] >= lease["renewed"] + TTL, lease
            )
        for disk, reads in self.reads().items():
            rows = [
                {
                    "bans": set(it["bans"]),
                    "instances": {row[0] for row in it["instances"]},
                }
                for it in reads
            ]
            for stay in (it for it in self.of["stays"] if self.disk(it) == disk):
                for read, ids in zip(reads, rows):
                    if stay["t0"] < read["t0"] and read["t1"] < stay["until"]:
                        self.expect(
                            f"no row of {stay['table']} goes early",
                            stay["id"] in ids[stay["table"]],
                            stay,
                            read,
                        )
            first: dict[int, float] = {}
            gone: dict[int, float] = {}
            for read, ids in zip(reads, rows):
                present = ids["bans"] | ids["instances"]
                revived = [
                    it for it in present if gone.get(it, float("inf")) < read["t0"]
                ]
                self.expect("stays deleted", not revived, revived, read)
                self.expect(
                    "no row outlives its lease",
                    all(it[1] for it in read["instances"]),
                    read,
                )
                first = {it: float(read["t1"]) for it in present} | first
                gone = {
                    it: read["t1"]
                    for it in first.keys() - present
                    if first[it] < read["t0"]
                } | gone
                if read.get("is_last"):
                    self.expect("leased and expiring rows go", not present, read)

    def deadlines(self) -> None:
        """These are about time, so a starved machine can fail them."""
        leases = {it["id"]: it for it in self.of["lease"]}
        deadlines = {it["id"]: it["until"] for it in self.of["deadline"]}
        stays = [it for it in self.of["stays"] if it["table"] == "instances"]
        for read in self.of["read"]:
            if read["node"][0] == "f" or read["way"] != "http":
                continue
            node, now = read["node"], read["t0"]
            live = {it[0] for it in read["instances"] if it[2]}
            for until in (deadlines[it] for it in read["bans"] if it in deadlines):
                if self.is_calm(min(until, now), read["t1"]):
                    self.expect(
                        "in time: a row expires within 2 s",
                        now < until + 2,
                        now - until,
                        read,
                    )
            for lease in (leases[it[0]] for it in read["instances"] if it[0] in leases):
                late = now - lease["silent"] - TTL
                if lease["node"] == node and self.is_left_alone(
                    node, lease["t0"] - RECOVERY, read["t1"]
                ):
                    self.expect(
                        "in time: a lease ends within 1 s", late < 1, late, lease
                    )
            for stay in stays:
                if stay["t0"] + 1 < now < read["t1"] < stay["until"] and self.is_calm(
                    stay["t0"], read["t1"]
                ):
                    self.expect(
                        "in time: a renewed lease is live",
                        stay["id"] in live,
                        stay,
                        read,
                    )
            for fault in self.of["fault"]:
                is_away = (
                    fault["what"] in ("kill", "pause", "cut")
                    and not fault["is_one_way"]
                )
                if (
                    is_away
                    and node not in fault["nodes"]
                    and fault["struck"] + 10 < now < read["t1"] < fault["lifted"]
                ):
                    shown = [
                        it
                        for it in live
                        if it in leases and leases[it]["node"] in fault["nodes"]
                    ]
                    is_minority = 2 * len(fault["nodes"]) < sum(
                        it[0] == "n" for it in self.load["delays"]
                    )
                    if is_minority:
                        self.expect(
                            "in time: an absent holder is hidden within 10 s",
                            not shown,
                            shown,
                            fault,
                            read,
                        )

    def locks(self) -> None:
        for older, newer in itertools.pairwise(self.of["fence"]):
            is_same = older["holder"] == newer["holder"]
            holds = (
                older["fence"] == newer["fence"]
                if is_same
                else older["fence"] < newer["fence"]
            )
            self.expect(
                "a lock has one holder"
                if is_same
                else "and the next has a higher fence",
                holds,
                older,
                newer,
            )

    def refusals(self) -> None:
        for kind, allowed in REFUSALS.items():
            for line in self.of[kind]:
                code = line["reply"].get("code")
                if code and code != "file":
                    self.expect(
                        "a refusal is one of the manual's",
                        code in allowed + NO_REPLY,
                        line,
                    )
        for line in self.of["read"] + self.of["unread"]:
            # A node that has booted opens its file to others a moment after it begins to answer.
            since = line["t0"] - (line["way"] == "file")
            if self.is_left_alone(line["node"], since, line["t1"]):
                is_served = (
                    line["kind"] == "read" or line["reply"].get("code") == "overloaded"
                )
                self.expect(
                    f"a running node answers, by {line['way']}", is_served, line
                )

    def report(self) -> bool:
        for promise, count in sorted(self.checked.items()):
            print(
                f"{'BROKEN' if self.broken.get(promise) else 'held':6} {count:7} {promise}"
            )
            for evidence in self.broken.get(promise, [])[:3]:
                print(f"         1 of {len(self.broken[promise])}: {evidence}")
        refusals = Counter(
            (kind, it["reply"].get("code"))
            for kind in ("write", "claim", "unread")
            for it in self.of[kind]
        )
        print("replies:", dict(refusals))
        print(
            "retried:",
            {
                kind: sum(bool(it["errors"]) for it in self.of[kind])
                for kind in ("write", "claim")
            },
        )
        return not any(self.broken.values())


def overlooked(lines: list[Line]) -> list[str]:
    """Spoils a sound record in one way at a time. Gives the promises whose checks do not notice."""

    def last(kind: str, is_fit: Callable[[Line], object] = bool) -> Line | None:
        return max(
            (it for it in lines if it["kind"] == kind and is_fit(it)),
            key=lambda it: it["t0"],
            default=None,
        )

    def first(kind: str, is_fit: Callable[[Line], object]) -> Line:
        return next((it for it in lines if it["kind"] == kind and is_fit(it)), {})

    final = (
        last(
            "read",
            lambda it: it.get("is_last") and it["node"] == "n0" and it["owner"] == 0,
        )
        or {}
    )
    write, claim = (
        last(it, lambda it: it["status"] == 200 and not it.get("owner"))
        for it in ("write", "claim")
    )
    early = {
        **first("read", lambda it: it["node"] == "n0" and it["way"] == "http"),
        "t0": final["t0"],
        "t1": final["t1"],
    }
    spoilt: dict[str, tuple[Line | None, Line]] = {
        "whole and ordered, by http": (final, {"sums": [0] * 4}),
        "forward": (final, early),
        "saved, and read at once": (final, early),
        "just the acknowledged writes are there": (write, {"status": 503}),
        "and in real time's order": (
            first("write", lambda it: it["status"] == 200),
            {"t0": final["t0"]},
        ),
        "one node's transactions are serial": (
            write,
            {
                "reply": write
                and {
                    **write["reply"],
                    "results": [[9, []]] * len(write["reply"]["results"]),
                }
            },
        ),
        "tokens": (
            last("read", lambda it: "after" in it),
            {"after": {**final, "counts": [10**9] * 9}},
        ),
        "claims show whole": (final, {"claims": [1, 1, 0]}),
        "just the acknowledged claims are there": (claim, {"status": 503}),
        "linearizable writes": (
            first("claim", lambda it: it["status"] == 200),
            {"t0": final["t0"]},
        ),
        "linearizable reads": (last("current"), {"n": 0}),
        "no row of bans goes early": (
            last("stays", lambda it: it["table"] == "bans"),
            {"until": 1e12},
        ),
        "stays deleted": (
            final,
            {
                "bans": first("read", lambda it: it["node"] == "n0" and it["bans"]).get(
                    "bans"
                )
            },
        ),
        "no row outlives its lease": (final, {"instances": [[1, 0, 0]]}),
        "a delay is kept": (
            final,
            {
                "node": max(
                    first("load", bool)["delays"], key=first("load", bool)["delays"].get
                ),
                "t0": 0,
                "t1": 0,
            },
        ),
        "forward, in DNS": (last("dns"), {"numbers": [0, 0]}),
        "forward, in templates": (last("rendered"), {"numbers": [0, 0]}),
        "and the next has a higher fence": (last("fence"), {"holder": 0, "fence": 0}),
        "a refusal is one of the manual's": (
            write,
            {"status": 500, "reply": {"code": "internal"}},
        ),
        "a running node answers, by http": (
            final,
            {"kind": "unread", "reply": {"code": "not_ready"}},
        ),
        "in time: a row expires within 2 s": (
            final,
            {
                "bans": [
                    (
                        last("deadline", lambda it: it["until"] < final["t0"] - 2) or {}
                    ).get("id")
                ]
            },
        ),
        "in time: a lease ends within 1 s": (
            final,
            {
                "instances": [
                    [
                        (last("lease", lambda it: it["node"] == "n0") or {}).get("id"),
                        1,
                        1,
                    ]
                ],
                "t0": final["t0"] + 9,
            },
        ),
    }
    return [
        promise
        for promise, (line, change) in spoilt.items()
        if line
        and not Judge([it | change if it is line else it for it in lines])
        .run()
        .broken.get(promise)
    ]


def read_record(root: Path) -> list[Line]:
    return [json.loads(line) for path in root.glob("*.jsonl") for line in path.open()]


if __name__ == "__main__":
    record = read_record(Path(sys.argv[1]))
    is_sound = Judge(record).run().report()
    print("overlooked when spoilt:", missed := overlooked(record))
    sys.exit(not is_sound or bool(missed))
