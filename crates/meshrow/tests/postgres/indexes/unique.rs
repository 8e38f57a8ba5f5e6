//! A `UNIQUE` column obeys the rules of a primary key. The ignored test checks the answers on a real server.

use crate::differential::wire::{Client, Postgres};
use crate::exact::{self, Cases, answer, check};
use crate::{Cluster, in_sqlite, rejections};

/// PostgreSQL gets the same tables without it.
const OPTION: &str = " WITH (consistency = 'linearizable')";
const OTHER_KEY: &str = "own uuid PRIMARY KEY DEFAULT gen_random_uuid()";

const HOSTS: &str = "CREATE TABLE hosts (name text PRIMARY KEY, ip text UNIQUE, app text, port int,
    CONSTRAINT one_port UNIQUE (app, port))";

const TWO_KEYS: Cases = &[
    (
        "INSERT INTO hosts VALUES ('b', '7', 'blog') ON CONFLICT ON CONSTRAINT hosts_pkey DO UPDATE SET app = 'x'",
        "23505",
    ),
    (
        "INSERT INTO hosts VALUES ('b', '7', 'blog') ON CONFLICT ON CONSTRAINT hosts_pkey DO NOTHING",
        "23505",
    ),
    (
        "INSERT INTO hosts VALUES ('a', '7') ON CONFLICT ON CONSTRAINT hosts_pkey DO UPDATE SET app = 'x' RETURNING name, app",
        "a|x",
    ),
    (
        "INSERT INTO hosts VALUES ('b', '7'), ('a', '8'), ('c', '9') ON CONFLICT DO NOTHING RETURNING name",
        "c",
    ),
    (
        "INSERT INTO hosts VALUES ('b', '8'), ('b', '9') ON CONFLICT (ip) DO UPDATE SET app = 'x'",
        "23505",
    ),
    (
        "INSERT INTO hosts VALUES ('a', '7'), ('b', NULL), ('c', NULL) ON CONFLICT (ip) DO UPDATE SET app = 'x' RETURNING name",
        "a,b,c",
    ),
    (
        "INSERT INTO hosts VALUES ('b', '7'), ('c', '7') ON CONFLICT (ip) DO UPDATE SET name = excluded.name WHERE true",
        "21000",
    ),
    (
        "INSERT INTO hosts VALUES ('b', '8', 'x', 1), ('c', '9', 'x', 1) ON CONFLICT (port, app) DO UPDATE SET ip = '0'",
        "21000",
    ),
    (
        "INSERT INTO hosts VALUES ('b', '7'), ('c', '8') ON CONFLICT (ip) DO UPDATE SET ip = excluded.ip RETURNING name",
        "a,c",
    ),
];

/// Each statement that makes a table, with its option, and the others as they are.
fn run(client: &mut Client, script: &str, option: &str) {
    for sql in script.split(';').map(str::trim) {
        let sql = format!("{sql}{}", if sql.starts_with("CREATE TABLE") { option } else { "" });
        client.simple(&sql).unwrap_or_else(|failure| panic!("{sql}: {failure:?}"));
    }
}

/// Runs the cases that are written for primary keys, with `UNIQUE` in their place.
fn check_all(client: &mut Client, option: &str) {
    let schema =
        format!("{}; {}", exact::SCHEMA, rejections::GENERATED).replace("PRIMARY KEY", "UNIQUE");
    let statements = schema.split(';').map(|sql| match sql.strip_suffix(')') {
        Some(open) if sql.contains("CREATE TABLE") => format!("{open}, {OTHER_KEY})"),
        _ => sql.to_owned(),
    });
    // A column cannot follow a constraint in SQLite.
    let schema = Vec::from_iter(statements).join(";");
    let schema = schema
        .replace(&format!("UNIQUE (a, b), {OTHER_KEY}"), &format!("{OTHER_KEY}, UNIQUE (a, b)"));
    run(
        client,
        &format!("{schema}; {HOSTS}; INSERT INTO hosts VALUES ('a', '7', 'shop', 80)"),
        option,
    );
    [exact::UPSERTS, rejections::LEFT_OUT, TWO_KEYS].into_iter().for_each(|it| check(client, it));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn the_expected_answers_are_those_of_postgresql() {
    check_all(&mut Postgres::start().connect(), "");
}

#[test]
fn an_upsert_on_a_unique_column_gets_the_answers_of_one_on_a_key() {
    let cluster = Cluster::empty(1, &[]);
    let client = &mut cluster.raw("n0");
    check_all(client, OPTION);
    let generated = "CREATE TABLE d (k int PRIMARY KEY, n int, m int GENERATED ALWAYS AS (n + 1) STORED UNIQUE)";
    run(client, generated, OPTION);
    // The second row would meet the one that the first has written.
    let refused: Cases = &[
        (
            "INSERT INTO hosts VALUES ('b', '7'), ('c', '8') ON CONFLICT (ip) DO UPDATE SET ip = '8'",
            "0A000",
        ),
        (
            "INSERT INTO hosts VALUES ('a'), ('b') ON CONFLICT (name) DO UPDATE SET name = 'b'",
            "0A000",
        ),
        ("INSERT INTO d VALUES (1, 5), (2, 5) ON CONFLICT (m) DO UPDATE SET k = 3", "0A000"),
    ];
    check(client, refused);
}

#[test]
fn what_postgresql_would_compare_otherwise_cannot_be_unique() {
    let cluster = Cluster::empty(1, &[]);
    let client = &mut cluster.raw("n0");
    let mut outcome = |sql: String| {
        let outcome = answer(client, &format!("BEGIN; {sql}"));
        client.simple("ROLLBACK").unwrap();
        outcome
    };
    for kind in ["inet", "cidr", "macaddr", "time", "real", "jsonb", "text[]", "uuid", "float8"] {
        let of_key = outcome(format!("CREATE TABLE t (v {kind} PRIMARY KEY)"));
        assert_eq!(of_key.is_empty(), ["uuid", "float8"].contains(&kind), "{kind}");
        for rest in [" UNIQUE)#", ", UNIQUE (k, v))#", ")#; CREATE UNIQUE INDEX i ON t (v DESC)"] {
            let sql = format!("CREATE TABLE t (k int PRIMARY KEY, v {kind}{rest}");
            assert_eq!(outcome(sql.replace('#', OPTION)), of_key, "{sql}");
        }
    }
    let table = format!(
        "CREATE TABLE t (k int PRIMARY KEY, s text, at timestamp, doc jsonb, ip inet){OPTION}"
    );
    for (index, expected) in [
        ("(lower(s))", "0A000"),
        ("((at::date))", "0A000"),
        ("((doc->>'id'))", "0A000"),
        ("(coalesce(ip, ip))", "0A000"),
        ("((k * 0.1))", "0A000"),
        ("(s) WHERE s LIKE 'a%'", "0A000"),
        ("(s) WHERE ip = '10.0.0.1'", "0A000"),
        ("(s) WHERE at > '2027-01-05T10:00'", "0A000"),
        ("(s) NULLS NOT DISTINCT", "0A000"),
        ("(nowhere)", "42703"),
        ("(s, at DESC) WHERE ip IS NULL AND k > 0", ""),
        ("(coalesce(s, ''), (k + 1))", ""),
    ] {
        let sql = format!("{table}; CREATE UNIQUE INDEX i ON t {index}");
        assert_eq!(outcome(sql), expected, "{index}");
    }
}

#[test]
fn dropping_a_unique_constraint_does_not_pass_in_silence() {
    let cluster = Cluster::empty(1, &[]);
    let client = &mut cluster.raw("n0");
    run(client, HOSTS, OPTION);
    let cases: Cases = &[
        ("ALTER TABLE hosts DROP CONSTRAINT IF EXISTS hosts_ip_key", "0A000"),
        ("ALTER TABLE hosts DROP CONSTRAINT IF EXISTS one_port", "0A000"),
        ("ALTER TABLE hosts DROP CONSTRAINT IF EXISTS hosts_app_key", ""),
    ];
    check(client, cases);
}

#[tokio::test]
async fn a_duplicate_names_the_constraint_that_postgresql_would() {
    let cluster = Cluster::empty(1, &[]);
    let client = cluster.connect("n0").await;
    let index = "CREATE UNIQUE INDEX next_port ON hosts ((port + 1))";
    client.batch_execute(&format!("{HOSTS}{OPTION}; {index}")).await.unwrap();
    client.batch_execute("INSERT INTO hosts VALUES ('a', '7', 'shop', 80)").await.unwrap();
    for (row, name) in [
        ("'a', '7', 'shop', 80", "hosts_pkey"),
        ("'b', '7', 'shop', 80", "hosts_ip_key"),
        ("'b', '8', 'shop', 80", "one_port"),
        ("'b', '8', 'blog', 80", "next_port"),
    ] {
        let error = client.batch_execute(&format!("INSERT INTO hosts VALUES ({row})")).await;
        let error = error.unwrap_err().as_db_error().unwrap().clone();
        assert_eq!((error.table(), error.constraint()), (Some("hosts"), Some(name)), "{row}");
    }
}

#[test]
fn a_lone_client_gets_no_conflict_beside_a_unique_column() {
    let cluster = Cluster::empty(1, &[]);
    let client = &mut cluster.raw("n0");
    let schema = "CREATE TABLE apps (id int PRIMARY KEY, slug text NOT NULL UNIQUE, team text, n int);
        CREATE INDEX by_team ON apps (team); INSERT INTO apps VALUES (1, 'shop', 'red'), (2, 'blog', 'red')";
    run(client, schema, OPTION);
    client
        .simple("CREATE TABLE plain (k int PRIMARY KEY, n int); INSERT INTO plain VALUES (1)")
        .unwrap();
    for read in [
        "SELECT DISTINCT slug, team FROM apps",
        "SELECT DISTINCT slug, team FROM apps LIMIT 1",
        "SELECT id FROM apps WHERE team = 'red' AND slug IN ('blog', 'shop')",
        "SELECT string_agg(slug, ',') FROM apps WHERE team = 'red' AND slug IN ('blog', 'shop')",
        "SELECT a.id, b.id FROM apps a JOIN apps b ON a.slug = b.slug AND a.team = b.team",
    ] {
        for level in ["READ COMMITTED", "SERIALIZABLE"] {
            for table in ["apps", "plain"] {
                let write = format!("UPDATE {table} SET n = 1");
                run(
                    client,
                    &format!("BEGIN ISOLATION LEVEL {level}; {read}; {write}; {read}; COMMIT"),
                    "",
                );
            }
        }
    }
}

#[test]
fn status_names_an_old_unique_index_that_can_hold_a_value_twice() {
    let cluster = Cluster::empty(1, &[]);
    let dumped =
        "CREATE TABLE t (k TEXT PRIMARY KEY, ip INET, CONSTRAINT meshrow_linearizable CHECK (1));
        CREATE UNIQUE INDEX t_ip_key ON t (ip)";
    cluster.raw("n0").simple(&in_sqlite(dumped)).unwrap();
    let status = crate::dumps::meshrow(&cluster, &["status"], b"");
    let status = String::from_utf8_lossy(&status.stdout);
    assert!(status.contains("unique index t_ip_key compares the INET in t.ip"), "{status}");
}
