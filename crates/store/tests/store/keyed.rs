//! Statements by key must do just what SQLite does with them.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use fastrand::Rng;
use meshrow_core::rows::decode;
use meshrow_model::{Params, Statement, Value};
use meshrow_store::{
    Feed, Limits, Line, Local, OldRows, Pin, Readers, Rehearsals, Request, Result, Script, Step,
};
use meshrow_values::{as_sqlite, from_sqlite};
use rusqlite::{Connection, params_from_iter};

use crate::node::{Node, client_error, fleet, rows, seeds};

const KEYS: &[&str] =
    &["INT", "INT", "INT", "INT", "INT", "", "", "", "", "TEXT", "REAL", "INT COLLATE NOCASE"];
const COLUMNS: &[&str] = &[
    "",
    "INT",
    "TEXT",
    "REAL",
    "BLOB",
    "TEXT COLLATE NOCASE CHECK (@ <> 'A')",
    "INT NOT NULL DEFAULT 7",
    "TEXT DEFAULT 'x'",
    "REAL DEFAULT 1",
    "INT DEFAULT (1 + 1)",
    "BLOB DEFAULT -1.5",
    "TEXT DEFAULT (upper('a') || 2 * 3)",
    "TEXT DEFAULT word",
    "INT DEFAULT TRUE",
    "INT CHECK (\"@\" BETWEEN -0 AND 1)",
    "INT CHECK (@ IN (0, 1, '2', 'a'))",
];
const OTHERS: &[&str] = &["", "", ", g AS (abs(a))", ", g AS (nullif(b, 1)) NOT NULL"];
const INDEXES: &[&str] = &["(a)", "(b DESC, k)", "(json_type(b))", "(a) WHERE abs(b) > 1"];
/// `T` and `U` become either table.
const STATEMENTS: &[&str] = &[
    "INSERT INTO T VALUES (?, ?, ?, ?)",
    "INSERT INTO T (k, j) VALUES (?, ?), (?, 1);",
    "insert into \"T\" (b, j, k, b) values (?, ?, ?, ?) on conflict do nothing",
    "INSERT INTO T (j, k, a) VALUES (?, ?, ?), (?, ?, NULL) ON CONFLICT (j, k) DO UPDATE SET a = excluded.a, b = excluded.b",
    "INSERT INTO T VALUES (?, ?, 1, ?) ON CONFLICT DO UPDATE SET a = T.a + excluded.a",
    "INSERT INTO T VALUES ((SELECT a FROM U WHERE j = ? AND k = ?), ?, 1, '1') ON CONFLICT DO NOTHING",
    "INSERT INTO T VALUES (?, 0, 2, 2), (?, 1, (SELECT b FROM U WHERE j = ? AND k = 0), 0)",
    "INSERT INTO T VALUES (?, 0, 2, 2), (?, 1, 1, 1) ON CONFLICT DO UPDATE SET b = (SELECT b FROM U WHERE j = ? AND k = 0) + 1",
    "UPDATE T SET a = ? WHERE j = ? AND k = ?",
    "UPDATE T SET a = b, b = a WHERE k = ? AND j = ?",
    "UPDATE T SET a = 1, a = a - ? + 1 WHERE j = ?",
    "UPDATE T SET b = (SELECT b FROM U WHERE j = ? AND k = 0) + 1 WHERE j = ?",
    "UPDATE T SET b = (SELECT a FROM U WHERE j = ? AND k = ?) WHERE j = ? AND k = 1",
    "UPDATE T SET b = ? WHERE j = (SELECT k FROM U WHERE j = ? AND k = ?) AND k = ?",
    "UPDATE T SET b = ? WHERE k = ?",
    "UPDATE T SET k = ? WHERE j = ? AND k = ?",
    "UPDATE T SET b = ? * 2 WHERE j = ? AND j = ?",
    "DELETE FROM T WHERE j = ? AND k = ?",
    "DELETE FROM T WHERE j = (SELECT a FROM U WHERE j = ? AND k = ?)",
    "DELETE FROM T WHERE j = ? AND a = ?",
    "DELETE FROM T WHERE ((j = ?) AND (k = ?)) AND b <> ?",
    "DELETE FROM T WHERE j = k AND k = ?",
    "DELETE FROM T WHERE j = ? AND k > ?",
    "DELETE FROM T WHERE j = ? AND a >= pg_upper(?)",
    "REPLACE INTO T VALUES (?, ?, ?, ?)",
    "INSERT OR REPLACE INTO T (j, k, b) VALUES (?, ?, CAST(? AS BLOB)), (?, 0, 1)",
    "INSERT OR IGNORE INTO T VALUES (?, ?, ?, ?)",
    "INSERT OR IGNORE INTO T VALUES (?, ?, ?, 1) ON CONFLICT DO UPDATE SET b = 2",
    "INSERT INTO T VALUES (?, ?, ?, ?) ON CONFLICT DO UPDATE SET a = excluded.a WHERE excluded.a > T.a",
    "INSERT INTO T VALUES (?, ?, 1, 1) ON CONFLICT DO UPDATE SET a = pg_upper(?) WHERE b <= pg_lower(?)",
    "UPDATE T SET a = ? WHERE j = ? AND k = ? AND a = ?",
    "UPDATE T SET a = ? WHERE j = ? AND a < b AND b != ?",
    "UPDATE T SET a = 2 WHERE j = ? AND b = (SELECT b FROM U WHERE j = ? AND k = 0)",
    "UPDATE T SET a = pg_arithmetic(T.a, '+', ?, 20) WHERE (T.j = ?)",
    "UPDATE T SET a = pg_arithmetic(?, '/', ?, 23), b = (?) WHERE j = pg_lower(?) AND k = ?",
    "UPDATE T SET b = pg_cast_any(?, 701, 'UTC') WHERE j = ? AND k = (? - (1 - ?))",
    "REPLACE INTO T VALUES (?, ?, unhex('0aFf'), unhex(''))",
    "UPDATE T SET a = unhex(?) WHERE j = ?",
    "UPDATE T SET a = unhex('0x1f') WHERE j = ?",
    "UPDATE T SET a = :a, b = @b WHERE j = :j AND k = :a",
    "UPDATE T SET a = ?2, b = :b WHERE j = :j AND k = ?3",
    "UPDATE T SET a = abs(a * 7 + ?) % 5, b = T.b || '-' || \"k\" WHERE j = ? AND k = ?",
    "UPDATE T SET a = coalesce(?, a), b = max(a, b, ?) WHERE j = ?",
    "UPDATE T SET a = CASE WHEN a > ? THEN b WHEN b IS NULL THEN -1 ELSE 1<<k END WHERE j = ?",
    "UPDATE T SET a = a = b, b = CASE b WHEN ? THEN 'y' ELSE k IN (?, '1') END WHERE j = ?",
    "UPDATE T SET a = iif(typeof(b) = 'text', a, b) = ?, b = coalesce(a, 1) < '2' AND (k) > '1' WHERE j = ?",
    "UPDATE T SET a = a IS ?, b = b BETWEEN ? AND k WHERE j = ?",
    "UPDATE T SET a = CAST(? AS TEXT) <= +a, b = nullif(b, ?) WHERE j = ?",
    "UPDATE T SET a = json_array(a, json(?))->>1, b = typeof(b) || quote(a) WHERE j = ?",
    "UPDATE T SET a = changes() * ?, b = a IS NOT NULL WHERE j = ?",
    "UPDATE T SET a = 2 * (SELECT count(*) FROM U WHERE a = ?) WHERE j = ?",
    "REPLACE INTO T VALUES (? * 1, length(?), ? / 2.0, -?) RETURNING *",
    "INSERT INTO T (j, k) VALUES (?, ?), (?, 1) ON CONFLICT DO NOTHING RETURNING b, T.a AS x, k || 'z', 1",
    "INSERT INTO T VALUES (?, ?, ?, 1) ON CONFLICT DO UPDATE SET a = min(T.a, excluded.a) RETURNING (a), typeof(b), ?",
    "INSERT INTO T VALUES (?, ?, ?, 1) ON CONFLICT DO UPDATE SET b = excluded.a > ?",
    "UPDATE T SET a = ? WHERE j = ? AND k = ? RETURNING a, \"B\", a < '2', j + 1",
    "UPDATE T SET a = ? WHERE j = ? RETURNING k, g",
    "UPDATE T SET b = ? WHERE j = ? RETURNING k b",
    "UPDATE T SET b = ? WHERE j = ? RETURNING coalesce(pg_lower(b), NULL) AS _meshrow_checked",
    "DELETE FROM T WHERE j = ? RETURNING *, hex(a)",
    "INSERT INTO T VALUES (?, ?, json_array(?), 1) ON CONFLICT DO UPDATE SET b = json_array(excluded.a)",
    "INSERT INTO T VALUES (?, 0, json_array(?), 1), (?, 1, NULL, 1) ON CONFLICT DO UPDATE SET b = json_object('a', coalesce(excluded.a, 1))",
    "INSERT INTO T SELECT ?, 0, json_array(?), 1 WHERE 1 ON CONFLICT DO UPDATE SET b = json_array(excluded.a)",
    "INSERT INTO T VALUES (?, ?, json_array(?), 1) ON CONFLICT DO UPDATE SET b = excluded.a RETURNING json_array(a, b)",
    "UPDATE T SET a = json_array(?) WHERE j = ? AND k = ? RETURNING json_quote(a)",
    "REPLACE INTO T VALUES (?, ?, ?, ?) RETURNING +a, coalesce(b, 0)",
    "UPDATE T SET a = ? WHERE j = ? AND k = ? RETURNING max(a, 0), +b",
    "UPDATE T SET a = \"changes\"() + ? WHERE j = ? AND k = ?",
];

pub fn schema(rng: &mut Rng) -> String {
    let mut pick = |all: &[&str]| rng.choice(all).unwrap().to_string();
    let table = |name| {
        let [j, k] = [(); 2].map(|()| pick(KEYS));
        let [a, b] = ["a", "b"].map(|column| pick(COLUMNS).replace('@', column));
        let (other, order, index) = (
            pick(OTHERS),
            pick(&["", "", "", "", "DESC", "DESC", "DESC", "COLLATE RTRIM"]),
            pick(INDEXES),
        );
        let is_typed = other.is_empty() && [&j, &k, &a, &b].iter().all(|it| !it.is_empty());
        format!(
            "CREATE TABLE {name} (j {j}, k {k}, a {a}, b {b}{other}, PRIMARY KEY (j, k {order})) {};
             CREATE INDEX {name}_index ON {name} {index};",
            if is_typed { pick(&["", "STRICT"]) } else { String::new() }
        )
    };
    ["t", "u"].map(table).concat()
}

fn value(rng: &mut Rng) -> Value {
    let texts = ["a", "A", "1", " 1", "1e0", "1e-1", "1-1", "0x1", "1\0a", "inf", "", "1:", "a "];
    match rng.u8(..16) {
        0 => rng.choice([1.0, 0.5, 0.0, -0.0, 1e300, f64::INFINITY, f64::NAN]).map(Value::Real),
        1 => rng.choice([i64::MIN, i64::MAX, (1 << 53) + 1]).map(Value::Integer),
        2 => rng.choice([Value::Null, Value::Blob(vec![b'1'])]),
        3 | 4 => rng.choice(texts).map(Value::from),
        5..=8 => Some("a".into()),
        _ => Some(Value::Integer(rng.i64(0..3))),
    }
    .unwrap()
}

fn literal(rng: &mut Rng) -> &'static str {
    let odd = [
        "'a",
        "'a''",
        "''''",
        "'1\0'",
        "'1'",
        "01",
        "1_0",
        "0x1",
        "1.0",
        "-1",
        "1a",
        "'a'1",
        "x'31'",
        "?",
        "9223372036854775807",
        "9223372036854775808",
        "NULL",
        "1 -- '\n",
        "/* 2 */ 1",
    ];
    let all = if rng.u8(..8) == 0 { &odd[..] } else { &["0", "1", "2", "'a'"] };
    rng.choice(all).unwrap()
}

pub fn statement(rng: &mut Rng) -> Statement {
    let (sql, [t, u]) =
        (rng.choice(STATEMENTS).unwrap(), [(); 2].map(|()| ["t", "u"][rng.usize(..2)]));
    let sql =
        [" T ", " T.", "\"T\""].iter().fold(sql.replace(" U ", &format!(" {u} ")), |sql, it| {
            sql.replace(it, &it.replace('T', t))
        });
    if sql.contains(":a") && rng.bool() {
        let names = [":a", "b", "j"].into_iter().skip(usize::from(rng.u8(..32) == 0));
        let params = Params::Named(names.map(|name| (name.into(), value(rng))).collect());
        return Statement::with_params(sql, params);
    }
    if !sql.contains(':') && rng.u8(..5) == 0 {
        let spelt = sql.split_inclusive('?').map(|part| part.replace('?', literal(rng)));
        return String::from_iter(spelt).into();
    }
    let count = sql.matches(['?', ':']).count() + usize::from(rng.u8(..) == 0);
    Statement::new(sql, Vec::from_iter((0..count).map(|_| value(rng))))
}

/// One statement may change its rows in any order.
fn summary(outcome: Result<Local>) -> Result<(Vec<String>, Vec<String>), String> {
    let local = outcome.map_err(|error| client_error(error).error)?;
    let mut parts = Vec::from_iter(decode(&local.rows).unwrap().iter().map(|it| format!("{it:?}")));
    parts.extend(OldRows::new(&local.before.unwrap()).map(|it| format!("{:?}", it.unwrap().cells)));
    parts.sort();
    Ok((
        local
            .results
            .iter()
            .map(|it| format!("{:?}", (it.rows_affected, &it.columns, &it.rows)))
            .collect(),
        parts,
    ))
}

/// SQLite with a node's tables and functions, but none of its rewriting, triggers or shortcuts.
pub struct Plain(pub Connection);

impl Plain {
    pub fn like(node: &Node) -> Self {
        let mut conn = Connection::open_in_memory().unwrap();
        meshrow_values::install(&mut conn, |_, _| Ok(()), || (u64::MAX, "")).unwrap();
        node.db.catalog().statements().for_each(|sql| conn.execute_batch(sql).unwrap());
        Self(conn)
    }

    /// The results, as [`summary`] gives them.
    pub fn run(&self, statements: &[Statement]) -> Vec<String> {
        let run = |statement: &Statement| {
            let mut prepared = self.0.prepare(&statement.sql)?;
            let value = |at: usize| match &statement.params {
                Params::Positional(values) => &values[at],
                Params::Named(values) => {
                    let name = prepared.parameter_name(at + 1).unwrap();
                    values.get(name).unwrap_or_else(|| &values[&name[1..]])
                }
            };
            let values = (0..prepared.parameter_count()).map(|at| as_sqlite(value(at).as_ref()));
            let values = params_from_iter(Vec::from_iter(values));
            let names = Vec::from_iter(prepared.column_names().map(str::to_owned));
            let cells = |row: &rusqlite::Row| {
                Ok(Vec::from_iter((0..names.len()).map(|at| from_sqlite(row.get_ref_unwrap(at)))))
            };
            let rows = prepared.query_map(values, cells)?.collect::<Result<Vec<_>, _>>()?;
            // A node keeps such a result to itself.
            let rows = if names == ["_meshrow_checked"] { Vec::new() } else { rows };
            let rows = (!names.is_empty()).then_some(rows);
            Ok::<_, rusqlite::Error>(format!("{:?}", (self.0.changes(), &names, &rows)))
        };
        statements.iter().map(|it| run(it).unwrap_or_else(|error| error.to_string())).collect()
    }
}

#[test]
fn an_upsert_embeds_fresh_json_wherever_sqlite_does_or_is_refused() {
    const APPEND: &str = "ON CONFLICT DO UPDATE SET h = json_insert(h, '$[#]', excluded.last)";
    let [node] = &mut fleet(
        "CREATE TABLE t (k TEXT PRIMARY KEY, last TEXT, h TEXT DEFAULT '[]');
         CREATE TABLE s (k TEXT PRIMARY KEY, v INT)",
    );
    node.db.set_direct(true);
    let (plain, mut time) = (Plain::like(node), 0);
    let mut run = |sql: &str| {
        time += 1;
        let given = vec![Statement::from(sql)];
        let (request, stamp) = (Request::Statements(given.clone().into()), node.stamp(time));
        let outcome = node.batch(|db| db.run_request(&request, stamp, &Limits::default()));
        outcome.map_err(|error| client_error(error).error)?;
        plain.run(&given);
        assert_eq!(node.rows("t"), rows(&plain.0, "t"), "{sql}");
        Ok::<_, String>(())
    };
    run("INSERT INTO t (k) VALUES ('a'), ('b')").unwrap();
    run("INSERT INTO s VALUES ('a', 1), ('b', 2)").unwrap();
    for source in [
        "VALUES ('a', json_object('status', 200))",
        "VALUES ('a', json_object('status', 200)), ('b', json('[1]') -> '$')",
        "VALUES ('a', '{}'), ('b', (SELECT json_object()))",
        "SELECT k, iif(v = 1, json_array(v), NULL) FROM s WHERE 1",
        "SELECT k, json_group_array(v) FROM s GROUP BY v",
        "SELECT k, json_array(v) FROM s JOIN t USING (k) WHERE 1",
        "SELECT key, value FROM json_each('{\"a\": \"[]\", \"b\": 2}') WHERE 1",
        "SELECT key, value ->> 0 FROM json_each('{\"a\": [[]]}') WHERE 1",
    ] {
        for end in ["", "", "RETURNING h", "RETURNING h"] {
            run(&format!("INSERT INTO t (k, last) {source} {APPEND} {end}")).expect(source);
        }
    }
    for source in [
        "VALUES ('a', json_object()), ('b', '{}')",
        "SELECT key, value FROM json_each('{\"a\": []}') WHERE 1",
        "SELECT k, json_array(v) FROM s ORDER BY k",
    ] {
        let upsert = format!("INSERT INTO t (k, last) {source} {APPEND}");
        assert!(run(&upsert).expect_err(source).contains("json(excluded.c)"));
        run(&upsert.replace("excluded.last", "json(excluded.last)")).expect(source);
        run(&upsert.replace("excluded.last", "excluded.last || ''")).expect(source);
    }
}

#[test]
fn statements_by_key_have_the_results_effects_and_errors_that_sqlite_gives_them() {
    let (limits, mut by_key, mut all) =
        (Limits { before_bytes: 1 << 20, ..Limits::default() }, 0, 0);
    for seed in seeds(0..24) {
        let mut rng = Rng::with_seed(seed);
        let (ddl, mut nodes) = (schema(&mut rng), fleet("CREATE TABLE other (k INT PRIMARY KEY)"));
        nodes.iter_mut().for_each(|node| node.migrate_unjudged(&ddl));
        let [node, twin] = &mut nodes;
        node.db.set_direct(true);
        let schema = meshrow_store::Schema::new((**node.db.catalog()).clone());
        let plain = Plain::like(twin);
        node.db.begin().and(twin.db.begin()).unwrap();
        for time in 1..1000 {
            let given = Vec::from_iter((0..rng.usize(1..3)).map(|_| statement(&mut rng)));
            let converted =
                Vec::from_iter(given.iter().map(|it| schema.convert(it).unwrap().into_owned()));
            let (request, stamp) = (Request::Statements(given.clone().into()), node.stamp(time));
            let found = summary(node.db.run_request(&request, stamp, &limits));
            let expected = summary(twin.db.run_local(&converted, stamp, &limits));
            assert_eq!(found, expected, "seed {seed}: {converted:?} on {ddl}");
            // A node refuses more than SQLite does.
            if let Ok((results, _)) = &found {
                assert_eq!(&plain.run(&given), results, "seed {seed}: {given:?} on {ddl}");
                let tables = |conn| ["t", "u"].map(|table| rows(conn, table));
                let stored = tables(twin.db.connection());
                assert_eq!(stored, tables(&plain.0), "seed {seed}: {given:?} on {ddl}");
            }
            all += u64::from(found.is_ok());
        }
        node.db.commit().and(twin.db.commit()).unwrap();
        assert_eq!(
            [node.rows("t"), node.rows("u")],
            [twin.rows("t"), twin.rows("u")],
            "seed {seed}"
        );
        by_key += node.db.count_run_by_key();
    }
    assert!(by_key > all / 20, "{by_key} of {all}");
}

#[test]
fn a_typed_column_takes_just_the_values_that_its_constraint_does() {
    let values = "NULL|0|1|2|0.5|''|x'31'|'true'|'2027-02-28'|'2027-02-30'|'0000-01-01'|'0001-01-01'|\
        '9999-12-31 23:59:59.999999'|'2027-01-01 00:00:00.10'|'2027-01-01 24:00:00'|'2027-01-01T00:00:00'|\
        '95988287-2436-4587-8564-51e415501559'|'95988287-2436-4587-8564-51E415501559'";
    let limits = Limits { before_bytes: 1 << 20, ..Limits::default() };
    for kind in ["BOOLEAN", "DATE", "TIMESTAMP", "TIMESTAMPTZ", "UUID"] {
        let [node, twin] = &mut fleet(&format!("CREATE TABLE t (k INT PRIMARY KEY, a {kind})"));
        node.db.set_direct(true);
        let schema = meshrow_store::Schema::new((**node.db.catalog()).clone());
        for (time, value) in (1..).zip(values.split('|').flat_map(|it| [it; 2])) {
            // A translation is not converted.
            let statement =
                Statement::new(format!("REPLACE INTO t VALUES (?, {value})"), [1.into()]);
            let stamp = node.stamp(time);
            let expected =
                twin.batch(|db| db.run_local(std::slice::from_ref(&statement), stamp, &limits));
            let (caller, input, copies, memo) = Default::default();
            let (made_for, pin) = (Some(schema.clone()), Pin::at(SystemTime::now()));
            let new =
                vec![Arc::new(Line { statement, made_for, caller, pin, input, copies, memo })];
            let request = Request::Script(Script { new, ..Script::default() });
            let found = node.batch(|db| db.run_request(&request, stamp, &limits));
            assert_eq!(summary(found), summary(expected), "{value} as {kind}");
        }
        assert!(node.db.count_run_by_key() > 1, "{kind}");
    }
}

pub fn line(rng: &mut Rng) -> Arc<Line> {
    let pinned = [
        "REPLACE INTO t VALUES (?, 0, random(), strftime('%f'))",
        "UPDATE t SET a = random(), b = hex(randomblob(3)) WHERE j = ?",
        "UPDATE t SET a = random() % 9 + random() % 9, b = CURRENT_TIMESTAMP WHERE j = ?",
    ];
    let statement = match pinned.get(rng.usize(..12)) {
        Some(sql) => Statement::new(*sql, [rng.i64(0..3).into()]),
        None => statement(rng),
    };
    let pin = Pin::at(SystemTime::now() - Duration::from_secs(rng.u64(..99_999)));
    let (made_for, caller, input, memo) = Default::default();
    Arc::new(Line { statement, made_for, caller, pin, input, copies: true, memo })
}

#[test]
fn so_do_the_steps_of_an_open_transaction_and_its_commit() {
    let (limits, cancel) = (Limits { before_bytes: 1 << 20, ..Limits::default() }, Arc::default());
    let (far, mut tried, mut committed) = (Instant::now() + Duration::from_secs(3600), 0, 0);
    for seed in seeds(0..12) {
        let mut rng = Rng::with_seed(seed);
        let (ddl, mut nodes) = (schema(&mut rng), fleet("CREATE TABLE other (k INT PRIMARY KEY)"));
        nodes.iter_mut().for_each(|node| node.migrate_unjudged(&ddl));
        let [node, twin] = &mut nodes;
        node.db.set_direct(true);
        twin.db.set_direct(false);
        let readers = Readers::open(&node.path());
        let rehearsals = Rehearsals::new(&node.path(), Feed::default(), limits);
        for time in 1..200 {
            let (mut steps, mut keys) = (Arc::<Vec<Step>>::default(), Default::default());
            for line in [(); 3].map(|()| line(&mut rng)) {
                let mut rehearsal = rehearsals.begin(None, &steps, far, &cancel).unwrap();
                let expected =
                    rehearsal.run(&line, far, &cancel).ok().map(|it| (it.0.columns, it.1));
                if let Some((result, seen)) =
                    rehearsals.try_by_key(&readers, (&steps, &mut keys), &line)
                {
                    assert_eq!(
                        Some((result.columns, seen)),
                        expected,
                        "seed {seed}: {line:?} on {ddl}"
                    );
                    tried += 1;
                } else if expected.is_some() {
                    keys.forget();
                }
                Arc::make_mut(&mut steps).extend(expected.map(|it| Step::Line(line, it.1)));
            }
            // Another client comes first, so the steps may no longer hold.
            let other = Script { new: vec![line(&mut rng)], ..Script::default() };
            for (at, script) in (0..).zip([other, Script { steps, ..Script::default() }]) {
                let (has_steps, before) = (!script.steps.is_empty(), node.db.count_run_by_key());
                let (request, stamp) = (Request::Script(script), node.stamp(2 * time + at));
                let [found, expected] = [&mut *node, twin]
                    .map(|it| summary(it.batch(|db| db.run_request(&request, stamp, &limits))));
                assert_eq!(found, expected, "seed {seed}: {request:?} on {ddl}");
                committed += u64::from(has_steps) * (node.db.count_run_by_key() - before);
            }
        }
    }
    assert!(tried > 100 && committed > 20, "{tried} and {committed}");
}

/// Inserts of many rows, in order or scattered, among changes to the rows that they have just made.
fn long_transaction(rng: &mut Rng, next: &mut i64) -> Vec<Statement> {
    let key = |n: i64| [Value::from(n / 5), format!("key {}", n % 5).into()];
    let statement = |_| {
        let near = *next - rng.i64(0..300);
        let (verb, is_in_order) = match rng.u8(..40) {
            0..8 => return Statement::new("DELETE FROM t WHERE j = ? AND k = ?", key(near)),
            8..16 => {
                return Statement::new("UPDATE t SET a = a + 1 WHERE j = ?", [(near / 5).into()]);
            }
            16 => ("INSERT", false),
            17..22 => ("INSERT OR IGNORE", false),
            22..27 => ("REPLACE", false),
            _ => ("INSERT", true),
        };
        let mut values = Vec::new();
        for _ in 0..80 {
            *next += i64::from(is_in_order);
            values.extend(key(*next - if is_in_order { 0 } else { rng.i64(0..3000) }));
            values.extend([
                rng.i64(0..900).into(),
                "b".repeat(rng.usize(..900) >> rng.u8(..6)).into(),
            ]);
        }
        Statement::new(format!("{verb} INTO t VALUES {}", ["(?, ?, ?, ?)"; 80].join(",")), values)
    };
    (0..14).map(statement).collect()
}

#[test]
fn so_do_transactions_of_hundreds_of_rows() {
    let limits = Limits { before_bytes: 1 << 20, ..Limits::default() };
    for seed in seeds(0..4) {
        let (mut rng, mut next) = (Rng::with_seed(seed), 0);
        let [node, twin] = &mut fleet(&format!(
            "CREATE TABLE t (j INT, k TEXT, a INT, b, PRIMARY KEY (j {}, k)); CREATE INDEX i ON t (a)",
            ["ASC", "DESC"][seed as usize % 2]
        ));
        node.db.set_direct(true);
        for time in 1..=40 {
            node.db.begin().and(twin.db.begin()).unwrap();
            let (given, stamp) = (long_transaction(&mut rng, &mut next), node.stamp(time));
            let expected = summary(twin.db.run_local(&given, stamp, &limits));
            let request = Request::Statements(given.into());
            assert!(
                summary(node.db.run_request(&request, stamp, &limits)) == expected,
                "seed {seed}"
            );
            node.db.commit().and(twin.db.commit()).unwrap();
        }
        let check = node.db.connection().query_row("PRAGMA integrity_check", [], |row| row.get(0));
        assert_eq!(check, Ok("ok".to_owned()), "seed {seed}");
        assert!(node.rows("t") == twin.rows("t") && node.db.count_run_by_key() > 15, "seed {seed}");
    }
}

#[test]
fn an_expected_count_holds_by_key_and_in_sqlite() {
    let [mut node] = fleet("CREATE TABLE t (k INT PRIMARY KEY, n INT)");
    let mut time = 1 << 50;
    let mut run = |statement: Statement| {
        time += 1;
        let stamp = meshrow_core::ids::HlcTimestamp { time, origin: node.origin };
        let request = Request::Statements(vec![statement].into());
        let ran = node.batch(|db| db.run_request(&request, stamp, &Limits::default()));
        (ran.is_ok(), node.db.count_run_by_key(), rows(node.db.connection(), "t"))
    };
    let (_, _, first) = run("INSERT INTO t VALUES (1, 0)".into());
    let bump = |rows| Statement::from("UPDATE t SET n = n + 1 WHERE k = 1").expecting(rows);
    assert_eq!(run(bump(0)), (false, 0, first));
    assert!(run(bump(1)).0);
    let (is_ok, by_key, after) = run(bump(1));
    assert_eq!((is_ok, by_key), (true, 1));
    assert_eq!(run(bump(2)), (false, 1, after));
}
