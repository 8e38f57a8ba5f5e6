//! Slow writes whose statements run as queries, judged against the same statements as SQL.

use std::sync::Arc;
use std::time::SystemTime;

use fastrand::Rng;
use meshrow_core::rows::{Op, decode};
use meshrow_model::{ApiError, Statement};
use meshrow_store::{
    Limits, Line, Local, OldRows, Passing, Pin, Request, Script, SlowWrite, Workspace,
};

use crate::node::{Node, client_error, fleet, seeds};

const TABLES: [&str; 5] = [
    "(k INTEGER PRIMARY KEY, a, b TEXT DEFAULT 'none', c REAL DEFAULT 2)",
    "(k TEXT COLLATE NOCASE PRIMARY KEY, a INTEGER NOT NULL DEFAULT 1, b BIGINT, c BLOB)",
    "(a INTEGER CHECK (a < 50), k, b TEXT CHECK (b <> 'x'), c DEFAULT -1, PRIMARY KEY (k))",
    "(k INTEGER PRIMARY KEY, a INTEGER, g INTEGER AS (abs(a)) NOT NULL, b REAL, c DEFAULT (1 + 1))",
    "(k INTEGER PRIMARY KEY, a INTEGER, b TEXT, c ANY) STRICT",
];
/// Each `@` becomes a table, each `#` a small number, and each `~` a value.
const STATEMENTS: &[&str] = &[
    "UPDATE @ SET a = ~",
    "UPDATE @ SET b = ~, c = ~ WHERE k > # -- why",
    "UPDATE @ SET a = c, c = a WHERE a IS NOT DISTINCT FROM ~ OR k < #;",
    "update main.@ AS it set \"a\" = it.a + #, [b] = b || ',' where it.k <> #",
    "UPDATE @ SET a = ~, a = ~",
    "UPDATE @ SET (a, b) = (~, ~)",
    "UPDATE OR IGNORE @ SET a = ~",
    "UPDATE @ SET k = k + #",
    "UPDATE @ SET a = (SELECT count(*) FROM @)",
    "UPDATE @ SET a = ?2, b = ?1 WHERE k > ?3",
    "UPDATE @ SET a = changes()",
    "DELETE FROM @",
    "DELETE FROM @ AS it WHERE it.a > ~",
    "DELETE FROM @ WHERE k IN (SELECT a FROM @)",
    "WITH t0 AS (SELECT # AS k) DELETE FROM @ WHERE k IN t0",
    "INSERT INTO @ (k, a, b, c) VALUES (1#, ~, ~, ~), (2#, ~, ~, ~)",
    "INSERT INTO @ (c, k) VALUES (~, ~)",
    "INSERT INTO main.@ AS it (k, a, c) VALUES (?, ?, ?)",
    "INSERT INTO @ VALUES (3#, 3#, ~, ~)",
    "INSERT INTO @ (k, a, c) SELECT k + #0, a, c FROM @ WHERE k > #",
    "WITH t1 (n) AS (VALUES (4#), (4#)) INSERT INTO @ (k, c) SELECT n, ~ FROM t1",
    "INSERT INTO @ (k, a) VALUES (#, ~) ON CONFLICT DO UPDATE SET a = excluded.a",
    "INSERT INTO @ (k, k, c) VALUES (5#, 6#, 1)",
    "INSERT INTO @ (k, c) VALUES (7#, 1) RETURNING a",
    "SELECT count(*), total(a) FROM @",
];
const VALUES: &[&str] = &[
    "NULL",
    "#",
    "#",
    "#",
    "'w#'",
    "'w#'",
    "'W#'",
    "'x'",
    "'#'",
    "#.0",
    "#.5",
    "-0.0",
    "99",
    "x'0#'",
    "1e999",
    "-9223372036854775808",
    "140737488355329",
    "CAST(x'ff' AS TEXT)",
    "json('[')",
    "(SELECT #)",
];

fn draw(rng: &mut Rng) -> Statement {
    let mut sql = rng.choice(STATEMENTS).unwrap().to_string();
    for mark in ['@', '~', '#'] {
        while sql.contains(mark) {
            let text = match mark {
                '@' => format!("t{}", rng.usize(..TABLES.len())),
                '~' => rng.choice(VALUES).unwrap().to_string(),
                _ => rng.u8(..8).to_string(),
            };
            sql = sql.replacen(mark, &text, 1);
        }
    }
    let params = Vec::from_iter(sql.matches('?').map(|_| rng.i64(0..20).into()));
    Statement::new(sql, params)
}

/// The answers, and the effects and the old values in an order that does not depend on the plan.
fn outcome(ran: &meshrow_store::Result<Local>) -> Result<[Vec<String>; 3], ApiError> {
    let local = ran.as_ref().map_err(|error| client_error(error.clone()))?;
    let answers = local.results.iter().map(|it| format!("{} {:?}", it.rows_affected, it.rows));
    let mut effects = decode(&local.rows).unwrap();
    effects.sort_by_cached_key(|it| format!("{} {:?}", it.table, it.key));
    let old = OldRows::new(local.before.as_ref().unwrap()).map(Result::unwrap);
    let mut old = Vec::from_iter(old.map(|it| format!("{} {:?}", it.table, it.cells)));
    old.sort();
    Ok([answers.collect(), effects.iter().map(|it| format!("{it:?}")).collect(), old])
}

fn both_ways(node: &Node, statements: Vec<Statement>) -> [meshrow_store::Result<Local>; 2] {
    request_both_ways(node, &Request::Statements(statements.into()))
}

fn request_both_ways(node: &Node, request: &Request) -> [meshrow_store::Result<Local>; 2] {
    let path = &node.path();
    let (limits, cancel, open) = (Limits::default(), &Arc::default(), &|| Workspace::open(path));
    let slow = SlowWrite { request, limits, cancel, passing: &Passing::default(), path, open };
    [slow.run(), open().unwrap().run(request, &limits, cancel)]
}

#[test]
fn statements_that_run_as_queries_give_the_answers_effects_and_errors_of_sql() {
    let ddl = (0..).zip(TABLES).map(|(at, table)| format!("CREATE TABLE t{at} {table};"));
    let [mut node] = fleet(&(ddl.collect::<String>() + "CREATE INDEX by_a ON t0 (a)"));
    for at in 0..TABLES.len() as u64 {
        let fill = format!(
            "INSERT INTO t{at} (k, a, c) VALUES (1, 5, 1), (2, 3, 2), (4, 4, 0), (6, 1, 7)"
        );
        node.write(1 + at, &[&fill]);
    }
    let (mut queried, mut refused) = (0, 0);
    for seed in seeds(0..1000) {
        let rng = &mut Rng::with_seed(seed);
        let statements = Vec::from_iter((0..rng.usize(1..=3)).map(|_| draw(rng)));
        let [slow, plain] = both_ways(&node, statements.clone());
        assert_eq!(outcome(&slow), outcome(&plain), "seed {seed}: {statements:#?}");
        slow.map_or_else(|_| refused += 1, |local| queried += usize::from(local.queried > 0));
    }
    assert!(queried > 150 && refused > 150, "{queried} were queries, and {refused} were refused");
}

#[test]
fn so_do_inserts_that_meet_computed_defaults() {
    let [node] = fleet(
        "CREATE TABLE t (k INT PRIMARY KEY, made TIMESTAMP DEFAULT CURRENT_TIMESTAMP,
         day TEXT DEFAULT CURRENT_DATE, live BOOLEAN DEFAULT true, luck DEFAULT (random()), v DEFAULT -1)",
    );
    for (sql, queried) in [
        ("INSERT INTO t (k) VALUES (1)", 1),
        ("WITH n (i) AS (VALUES (1), (2)) INSERT INTO t (k, luck) SELECT i, random() FROM n", 1),
        ("INSERT INTO t (k, v) SELECT value, random() FROM json_each('[1, 2]')", 0),
        ("INSERT INTO t (k, made, luck) VALUES (1, NULL, CAST(1 AS REAL)), (2, NULL, 5)", 0),
        (
            "INSERT INTO t (k, luck, v) SELECT 1, 1, 9007199254740993 EXCEPT SELECT 2, 2, CAST(1 AS REAL)",
            0,
        ),
    ] {
        let (made_for, caller, input, copies, memo) = Default::default();
        let (statement, pin) = (sql.into(), Pin::at(SystemTime::now()));
        let new = vec![Arc::new(Line { statement, made_for, caller, pin, input, copies, memo })];
        let [slow, plain] =
            request_both_ways(&node, &Request::Script(Script { new, ..Script::default() }));
        assert_eq!(outcome(&slow), outcome(&plain), "{sql}");
        assert_eq!(slow.unwrap().queried, queried, "{sql}");
    }
}

#[test]
fn a_large_statements_effects_are_sorted_but_keep_their_place_among_other_statements() {
    let [node] =
        fleet("CREATE TABLE t (k INTEGER PRIMARY KEY, v); CREATE TABLE u (k INTEGER PRIMARY KEY)");
    let insert = |table: &str, first: u32| {
        let rows = "WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n LIMIT 3000)";
        format!("{rows} INSERT INTO {table} (k) SELECT {first} + i * 7919 % 3000 FROM n")
            .as_str()
            .into()
    };
    let statements =
        vec![insert("u", 0), insert("t", 3000), insert("t", 0), "DELETE FROM u WHERE k = 7".into()];
    let [slow, _] = both_ways(&node, statements).map(Result::unwrap);
    let (effects, mut expected) = (decode(&slow.rows).unwrap(), Vec::new());
    for (table, op, keys) in
        [(2, Op::Insert, 0..3000), (1, Op::Insert, 0..6000), (2, Op::Delete, 7..8)]
    {
        expected.extend(keys.map(|key: i64| (table, op, vec![key.into()])));
    }
    assert!(effects.into_iter().map(|it| (it.table, it.op, it.key)).eq(expected));
    assert_eq!(slow.queried, 3);
}
