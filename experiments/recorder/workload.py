"""The schema, and the transactions that clients send. Each is made from its id alone.

Every writing node *owns* rows of `acct`, `slot` and `log`, which all its clients fight over. So plain SQLite can run
that node's transactions again in the order of their versions, and must give the same results and the same rows.
"""

import random
import re
from typing import Any

Statement = list[Any]
ACCOUNTS, GROUPS = 12_000, 3_000

OWNED = [
    "CREATE TABLE acct (o INT, k INT, n INT, bal INT, tag INT, pad TEXT, PRIMARY KEY (o, k))",
    "CREATE INDEX acct_tag ON acct (o, tag, bal)",
    "CREATE TABLE slot (o INT, g INT, j INT, v INT CHECK (v >= 0), pad TEXT, PRIMARY KEY (o, g, j))",
    "CREATE INDEX slot_v ON slot (o, v)",
    "CREATE TABLE log (o INT, id INT, PRIMARY KEY (o, id))",
]
CLAIMED = [
    "CREATE TABLE counter (k INT PRIMARY KEY, n INT)",
    "CREATE TABLE won (id INT PRIMARY KEY, n INT UNIQUE)",
    "CREATE TABLE names (name INT PRIMARY KEY, ip INT UNIQUE, id INT)",
]
ECHO = "CREATE TABLE echo (id INT PRIMARY KEY)"
SCHEMA = [
    *OWNED,
    *(it + " WITH (consistency = 'linearizable')" for it in CLAIMED),
    ECHO,
    "CREATE TABLE mesh (k INT PRIMARY KEY, a INT, b INT, pad TEXT)",
    "CREATE INDEX mesh_a ON mesh (a)",
    (
        "CREATE TABLE instances (id INT, lease TEXT REFERENCES meshrow_leases ON DELETE CASCADE,"
        " PRIMARY KEY (id, lease))"
    ),
    (
        "CREATE TABLE bans (id INT, expires TIMESTAMPTZ, PRIMARY KEY (id, expires))"
        " WITH (ttl_expiration_expression = 'expires')"
    ),
    (
        "CREATE TABLE holds (id INT PRIMARY KEY, until TIMESTAMPTZ)"
        " WITH (consistency = 'linearizable', ttl_expiration_expression = 'until')"
    ),
    (
        "CREATE VIEW dns_records AS SELECT 'c.example' AS name, 'TXT' AS type, 'a=' || n AS value, 0 AS ttl"
        " FROM counter UNION ALL SELECT 'c.example', 'TXT', 'b=' || count(*), 0 FROM echo"
    ),
]

# For a fleet in which 0.5.0 runs. These tables stay as they begin.
PLAIN_SCHEMA = [
    *(re.sub(r" WITH .*| UNIQUE| REFERENCES .* CASCADE", "", it) for it in SCHEMA),
]

# What a row adds to each of an owner's digests. `{}` takes a trigger's `new.` or `old.`.
DIGESTS = {
    "acct": "({0}k + 7) * ({0}n * 131 + {0}bal * 17 + {0}tag + length({0}pad) * 29 + unicode({0}pad)) % 1000003",
    "slot": "({0}g * 8 + {0}j + 7) * ({0}v * 131 + length({0}pad) * 29 + unicode({0}pad)) % 1000003",
    "acct INDEXED BY acct_tag": "({0}k + 7) * ({0}tag * 3 + {0}bal) % 1000003",
    "slot INDEXED BY slot_v": "({0}g * 8 + {0}j + 7) * ({0}v + 1) % 1000003",
}


def digests(owner: int) -> list[str]:
    sums = (
        f"ifnull(sum({it.format('')}), 0) FROM {table}" for table, it in DIGESTS.items()
    )
    return [f"SELECT {it} WHERE o = {owner}" for it in sums]


def probe(owners: int, owner: int, is_plain: bool) -> str:
    """One statement that shows how much of each kind of write a node holds."""
    counts = ", ".join(
        f"(SELECT count(*) FROM log WHERE o = {it})" for it in range(owners)
    )
    sums = ", ".join(f"({it})" for it in digests(owner))
    leased = "lease IN (SELECT id FROM meshrow_leases), lease IN (SELECT id FROM meshrow_live_leases)"
    leased = "1, 1" if is_plain else leased
    return (
        f"SELECT json_object('counts', json_array({counts}), 'owner', {owner}, 'sums', json_array({sums}),"
        " 'claims', json_array((SELECT n FROM counter), (SELECT count(*) FROM won), (SELECT count(*) FROM echo)),"
        " 'names', (SELECT ifnull(sum(name * ip + id % 1009), 0) FROM names),"
        f" 'instances', json((SELECT json_group_array(json_array(id, {leased})) FROM instances)),"
        " 'bans', json((SELECT json_group_array(id) FROM (SELECT id FROM bans UNION SELECT id FROM holds))))"
    )


def fill(owner: int) -> str:
    keys = f"WITH RECURSIVE s (k) AS (SELECT 0 UNION ALL SELECT k + 1 FROM s WHERE k + 1 < {ACCOUNTS})"
    return f"{keys} INSERT INTO acct (o, k, n, bal, tag, pad) SELECT {owner}, k, 0, 0, k % 97, 'a' FROM s"


def ledger(owner: int, id: int, size: int) -> list[Statement]:
    """Statements that name their rows by key, with a few hot keys. Those on `mesh` are all nodes' to edit."""
    rng = random.Random(id)
    # Most transactions keep off the hottest rows, or no evaluation would hold.
    skew = rng.choice([1, 1, 1, 2, 6])

    def key(count: int) -> int:
        return int(count * rng.random() ** skew)

    def pad() -> str:
        length = rng.choice([1, 1, 8, 8, 8, 40, 300]) if rng.random() < 0.995 else 5000
        return chr(rng.randrange(97, 123)) * length

    def statement() -> Statement:
        account, group, number = (
            [owner, key(ACCOUNTS)],
            [owner, key(GROUPS)],
            rng.randrange(100),
        )
        slot, at = [*group, rng.randrange(6)], "WHERE o = ? AND k = ?"
        into = "INTO slot (o, g, j, v, pad) VALUES (?, ?, ?, "
        match rng.randrange(13):
            case 0 | 1 | 2:
                sql = f"UPDATE acct SET n = n + 1, bal = bal + ? {at} RETURNING n, bal, tag"
                return [sql, [number, *account]]
            case 3:
                return [
                    f"UPDATE acct SET pad = ?, tag = ? {at}",
                    [pad(), number, *account],
                ]
            case 4:
                return [
                    f"UPDATE acct SET tag = ? {at} AND tag < ?",
                    [number, *account, 50],
                ]
            case 5:
                sql = f"INSERT {into}?, ?) ON CONFLICT DO UPDATE SET v = v + excluded.v RETURNING v"
                return [sql, [*slot, number, pad()]]
            case 6:
                sql = f"INSERT OR IGNORE {into}(SELECT bal FROM acct {at}), ?)"
                return [sql, [*slot, *account, pad()]]
            case 7:
                return [f"INSERT OR REPLACE {into}?, ?)", [*slot, number, pad()]]
            case 8:
                return [
                    "DELETE FROM slot WHERE o = ? AND g = ? AND j = ? RETURNING v",
                    slot,
                ]
            case 9 if number < 30:
                return ["DELETE FROM slot WHERE o = ? AND g = ?", group]
            case 9:
                return ["UPDATE slot SET v = v + 1 WHERE o = ? AND g = ?", group]
            case 10:
                sql = "INSERT INTO mesh (k, a, pad) VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET a = excluded.a"
                return [sql, [key(20_000), id, pad()]]
            case 11:
                return [
                    "UPDATE mesh SET b = ?, pad = ? WHERE k = ?",
                    [id, pad(), key(20_000)],
                ]
            case _:
                return ["DELETE FROM mesh WHERE k = ?", [key(20_000)]]

    statements = [statement() for _ in range(rng.randint(1, 2 * size))]
    odd = rng.random() * 40_000 / size
    if odd < 1:
        statements.append(
            ["UPDATE acct SET n = n + 1, tag = tag + 1 WHERE o = ?", [owner]]
        )
    elif odd < 20:
        sql = "UPDATE acct SET bal = bal + n WHERE o = ? AND tag = ? AND k < 400"
        statements.append([sql, [owner, rng.randrange(100)]])
    elif odd < 40:
        statements.append([refused(), [owner, 0]])
    return [*statements, ["INSERT INTO log VALUES (?, ?)", [owner, id]]]


def refused() -> str:
    return "INSERT INTO acct (o, k) VALUES (?, ?)"


def claim(id: int) -> list[Statement]:
    """It takes the next number, claims or frees a name, and writes a plain row too."""
    rng = random.Random(id)
    name, ip = rng.randrange(30), rng.randrange(30)
    return [
        ["UPDATE counter SET n = n + 1 WHERE k = 0 RETURNING n", []],
        ["INSERT INTO won SELECT ?, n FROM counter", [id]],
        rng.choice(
            [
                [
                    "INSERT INTO names VALUES (?, ?, ?) ON CONFLICT DO NOTHING",
                    [name, ip, id],
                ],
                ["INSERT OR REPLACE INTO names VALUES (?, ?, ?)", [name, ip, id]],
                [
                    "UPDATE OR IGNORE names SET ip = ? WHERE name = ? RETURNING id",
                    [ip, name],
                ],
                ["DELETE FROM names WHERE name = ? RETURNING id", [name]],
            ]
        ),
        ["INSERT INTO echo VALUES (?)", [id]],
    ]
