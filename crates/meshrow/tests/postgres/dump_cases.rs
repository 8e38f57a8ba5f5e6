//! Dumps of rows for which the loader would compute something else than the node, or fail.

use std::process::Command;

use crate::Cluster;
use crate::differential::wire::Postgres;
use crate::dumps::{assert_same, contents, contents_of, meshrow, piped, printed, sqlite3};

fn with(schema: &str, rows: &str) -> Cluster {
    let cluster = Cluster::empty(1, &[]);
    for script in [schema, rows] {
        printed(meshrow(&cluster, &["exec", script], b""));
    }
    cluster
}

fn assert_importable(cluster: &Cluster, file: &[u8]) {
    let other = Cluster::empty(1, &[]);
    printed(meshrow(&other, &["import", "-"], file));
    assert_same(&contents_of(&other), &contents_of(cluster));
    let schema = printed(meshrow(cluster, &["schema", "show"], b""));
    let plan = printed(meshrow(&other, &["schema", "apply", "-"], &schema));
    assert_eq!(String::from_utf8_lossy(&plan), "-- The schema already matches -.\n");
}

#[test]
fn an_older_sqlite_loads_the_nodes_values_and_meshrow_gets_the_expressions_back() {
    let cluster = with(
        "CREATE TABLE digits (k INTEGER PRIMARY KEY, r REAL, shown TEXT AS (r || '') STORED);
         CREATE TABLE docs (k INTEGER PRIMARY KEY, doc TEXT, a AS (doc ->> 'a') STORED);
         CREATE INDEX by_a ON docs (doc ->> 'a');
         CREATE TABLE lines (k INTEGER PRIMARY KEY, v TEXT, g TEXT AS (v || '\r\n') STORED);
         CREATE VIEW ended AS SELECT k FROM lines WHERE v = 'a\r\n'",
        "INSERT INTO digits VALUES (1, 0.1 + 0.2);
         INSERT INTO docs VALUES (1, '{a: 1}'), (2, jsonb('{\"a\": 2}'));
         INSERT INTO lines VALUES (1, 'a' || char(13, 10))",
    );
    let (dump, folder) = (printed(meshrow(&cluster, &["dump"], b"")), tempfile::tempdir().unwrap());
    let file = folder.path().join("loaded.db");
    sqlite3(&file, &dump);
    assert_same(&contents(&file), &contents_of(&cluster));
    assert_importable(&cluster, &dump);
    assert_importable(&cluster, &std::fs::read(file).unwrap());
}

#[test]
fn a_boolean_that_is_a_negative_zero_comes_back() {
    let table = "CREATE TABLE t (k INTEGER PRIMARY KEY, b BOOLEAN)";
    let cluster = with(table, "INSERT INTO t VALUES (1, -0.0)");
    assert_importable(&cluster, &printed(meshrow(&cluster, &["dump"], b"")));
}

#[test]
fn a_row_that_postgresql_cannot_store_fails_the_dump() {
    let columns = String::from_iter((0..1100).map(|at| format!(", c{at} BIGINT DEFAULT 1")));
    let cluster =
        with(&format!("CREATE TABLE t (k PRIMARY KEY{columns})"), "INSERT INTO t (k) VALUES (1)");
    let output = meshrow(&cluster, &["dump", "--format", "postgres"], b"");
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && complaint.contains("a row of t"), "{complaint}");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgresql_loads_rows_on_which_its_own_expressions_types_or_keys_fail() {
    const KEYS: &str =
        "SELECT count(*) FROM pg_index WHERE indrelid = 't'::regclass AND indisunique";
    let postgres = Postgres::start();
    let psql = |input: &[u8]| {
        let output = piped(Command::new("psql").args([&postgres.url(), "-XAtq"]), input);
        String::from_utf8(printed(output)).unwrap()
    };
    for (rest, rows, shown, expected) in [
        ("INT PRIMARY KEY, v INT AS (10 / k) STORED)", "(0), (5)", "v", "\n2"),
        ("INT PRIMARY KEY, v BIGINT AS (k << 70) STORED)", "(1)", "v", "0"),
        ("INT PRIMARY KEY CHECK (10 / k > 1))", "(0)", "k", "0"),
        ("BIGINT PRIMARY KEY); CREATE INDEX i ON t (k * k)", "(4000000000)", "k", "4000000000"),
        ("INT PRIMARY KEY, v BOOLEAN)", "(1, -0.0)", "v", "f"),
        ("INT PRIMARY KEY, v INET)", "(1, '10.0.0.1/32')", "v", "10.0.0.1/32"),
        ("INT PRIMARY KEY, v JSONB)", r#"(1, '{"a":1,"a":2}')"#, "v", r#"{"a":1,"a":2}"#),
        ("VARCHAR(99999999) PRIMARY KEY, v VARCHAR(0))", "('a', NULL)", "k", "a"),
        ("PRIMARY KEY)", "(1), ('a')", "k", "1\na"),
        (
            "TEXT, v DATE, PRIMARY KEY (k, v))",
            "(hex(randomblob(9000)), '2027-01-05')",
            "length(k)",
            "18000",
        ),
    ] {
        let cluster =
            with(&format!("CREATE TABLE t (k {rest}"), &format!("INSERT INTO t VALUES {rows}"));
        psql(b"DROP SCHEMA public CASCADE; CREATE SCHEMA public");
        psql(&printed(meshrow(&cluster, &["dump", "--format", "postgres"], b"")));
        let found = psql(format!("SELECT {shown} FROM t ORDER BY k; {KEYS}").as_bytes());
        assert_eq!(found, format!("{expected}\n1\n"), "{rest}");
    }
}

#[test]
fn another_sqlite_loads_the_nodes_match_of_a_blob_and_its_rounding() {
    let cluster = with(
        "CREATE TABLE t (k INTEGER PRIMARY KEY, v, r, a AS (v LIKE '1%') STORED,
            b AS (v NOT GLOB '1*') STORED, c AS (round(r)) STORED)",
        "INSERT INTO t VALUES (1, '1a', 0.4)",
    );
    let dump = || printed(meshrow(&cluster, &["dump"], b""));
    assert!(!String::from_utf8(dump()).unwrap().contains("in Meshrow:"));
    let insert = "INSERT INTO t VALUES (2, x'3161', 0.49999999999999994)";
    printed(meshrow(&cluster, &["exec", insert], b""));
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("loaded.db");
    sqlite3(&file, &dump());
    assert_eq!(sqlite3(&file, b"SELECT a, b, c FROM t WHERE k = 2;"), b"1|0|0.0\n");
}

fn load_into(postgres: &Postgres, cluster: &Cluster, query: &str) -> (String, String) {
    let dump = printed(meshrow(cluster, &["dump", "--format", "postgres"], b""));
    let clear = b"DROP SCHEMA public CASCADE; CREATE SCHEMA public;\n";
    let input = [clear, &dump[..], query.as_bytes()].concat();
    let output = piped(Command::new("psql").args([&postgres.url(), "-XAtq"]), &input);
    let warnings = String::from_utf8_lossy(&output.stderr).into_owned();
    (String::from_utf8(printed(output)).unwrap(), warnings)
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgresql_gets_every_row_though_two_unique_values_are_one_there() {
    const QUERY: &str = "SELECT count(*) FROM t;
        SELECT count(*) FROM pg_index WHERE indrelid = 't'::regclass AND indisunique";
    let postgres = Postgres::start();
    for (kind, one, other, keys) in [
        ("JSONB", r#"'{"a":1}'"#, r#"'{"a":1.0}'"#, 1),
        ("JSONB", r#"'{"a":1}'"#, r#"'{"a":2}'"#, 2),
        ("", "1", "'1'", 1),
        ("", "'a'", "x'61'", 1),
        ("TEXT", "'a'", "'A'", 2),
    ] {
        let table = format!(
            "CREATE TABLE t (k INT PRIMARY KEY, v {kind} UNIQUE) WITH (consistency = 'linearizable')"
        );
        let cluster = with(&table, &format!("INSERT INTO t VALUES (1, {one}), (2, {other})"));
        let (found, warnings) = load_into(&postgres, &cluster, QUERY);
        assert_eq!(found, format!("2\n{keys}\n"), "{other}");
        assert_eq!(warnings.contains("t_v_key is no longer unique"), keys == 1, "{warnings}");
    }
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgresql_gets_wide_rows_that_it_can_store() {
    let postgres = Postgres::start();
    for (count, kind) in [(400, "JSON"), (400, "JSONB"), (1010, "BIGINT")] {
        let columns = String::from_iter((0..count).map(|at| format!(", c{at} {kind} DEFAULT 1")));
        let table = format!("CREATE TABLE t (k PRIMARY KEY{columns})");
        let cluster = with(&table, "INSERT INTO t (k) VALUES (1)");
        assert_eq!(load_into(&postgres, &cluster, "SELECT c399 FROM t").0, "1\n", "{kind}");
    }
}

#[test]
#[ignore = "needs PostgreSQL"]
fn postgresql_loads_the_rest_beside_a_view_that_it_does_not_take() {
    let cluster = with(
        "CREATE TABLE t (k TEXT PRIMARY KEY, v TEXT);
         CREATE VIEW nested AS SELECT * FROM (SELECT v FROM t);
         CREATE VIEW aliased AS SELECT k day FROM t;
         CREATE VIEW grouped AS SELECT k, v FROM t GROUP BY k;
         CREATE VIEW above AS SELECT v FROM grouped;
         CREATE VIEW sound AS SELECT v FROM t WHERE v <> '$$'",
        "INSERT INTO t VALUES (hex(randomblob(4000)), 'a')",
    );
    let (rows, warnings) = load_into(&Postgres::start(), &cluster, "SELECT * FROM sound");
    assert_eq!(rows, "a\n");
    assert!(warnings.contains("view grouped is left out"), "{warnings}");
}

#[test]
#[ignore = "needs the sqlite3 program, in the oldest version that the manual names"]
fn a_view_has_guards_for_a_match_of_a_blob_and_for_rounding() {
    let cluster = with(
        "CREATE TABLE t (k INTEGER PRIMARY KEY, v, r);
         CREATE VIEW w AS SELECT v LIKE '1%' AS a, round(r) AS b FROM t",
        "INSERT INTO t VALUES (1, x'3161', 0.49999999999999994)",
    );
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("loaded.db");
    sqlite3(&file, &printed(meshrow(&cluster, &["dump"], b"")));
    let output = piped(Command::new("sqlite3").arg("-bail").arg(file), b"SELECT * FROM w;");
    let is_right = !output.status.success() || output.stdout == b"1|0.0\n";
    assert!(is_right, "the view gives other values");
}
