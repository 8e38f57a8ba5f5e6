//! What a table's or a view's definition does to later statements. The ignored test checks the
//! expected answers against a real server.

use std::pin::pin;

use bytes::Bytes;
use futures_util::SinkExt;

use crate::differential::wire::{Client, Postgres};
use crate::{Cluster, send, text};

/// Statements, and the names and rows that the last gives.
type Cases = &'static [(&'static str, &'static str)];

const CLOCK: Cases = &[
    (
        "CREATE TABLE q (k text PRIMARY KEY, seen timestamptz NOT NULL DEFAULT CURRENT_TIMESTAMP);
         INSERT INTO q VALUES ('old', '2020-01-01'), ('a', '2020-01-01');
         INSERT INTO q (k) VALUES ('a'), ('b') ON CONFLICT (k) DO UPDATE SET seen = excluded.seen;
         DELETE FROM q WHERE seen < now(); SELECT k FROM q ORDER BY k",
        "k: a,b",
    ),
    (
        "CREATE TABLE q (k int PRIMARY KEY DEFAULT 0, a timestamptz DEFAULT CURRENT_TIMESTAMP,
             b timestamp DEFAULT (current_timestamp), c timestamp(3) DEFAULT CURRENT_TIMESTAMP,
             d date DEFAULT CURRENT_DATE);
         INSERT INTO q DEFAULT VALUES; INSERT INTO q VALUES (1); INSERT INTO q SELECT 2;
         INSERT INTO q VALUES (3, DEFAULT, DEFAULT), (4, NULL, NULL);
         UPDATE q SET a = DEFAULT, b = DEFAULT WHERE k = 4;
         SELECT count(*) FROM q WHERE a = now() AND b = LOCALTIMESTAMP AND c = now()::timestamp(3)
             AND d = CURRENT_DATE",
        "count: 5",
    ),
];

const VIEWS_AND_CLOCK: Cases = &[
    (
        "CREATE TABLE q (k int PRIMARY KEY, seen timestamptz);
         CREATE VIEW v AS SELECT k FROM q WHERE seen <= CURRENT_TIMESTAMP;
         INSERT INTO q VALUES (1, now()); SELECT k FROM v",
        "k: 1",
    ),
    (
        "SET LOCAL TIME ZONE 'UTC'; CREATE TABLE q (k int PRIMARY KEY, expires timestamp);
         CREATE VIEW v AS SELECT k FROM q WHERE expires > CURRENT_TIMESTAMP;
         SET LOCAL TIME ZONE 'Asia/Tokyo';
         INSERT INTO q VALUES (1, now() - interval '1 hour'), (2, now() + interval '1 hour');
         SELECT k FROM v",
        "k: 2",
    ),
];

const WILDCARDS: Cases = &[
    (
        "CREATE TABLE q (k int PRIMARY KEY); CREATE VIEW v AS SELECT * FROM q;
         ALTER TABLE q ADD secret text; INSERT INTO q VALUES (1, 's'); SELECT * FROM v",
        "k: 1",
    ),
    (
        "CREATE TABLE q (k int PRIMARY KEY, a int); CREATE TABLE r (k int PRIMARY KEY, b int);
         CREATE VIEW v AS WITH w AS (SELECT * FROM r) SELECT x.*, b * 2 AS c FROM q x JOIN w ON w.k = x.k
             UNION ALL SELECT DISTINCT * FROM q JOIN r USING (k) WHERE a > 0;
         ALTER TABLE q ADD secret text; INSERT INTO q VALUES (1, 2, 's'); INSERT INTO r VALUES (1, 3);
         SELECT * FROM v ORDER BY c",
        "k|a|c: 1|2|3,1|2|6",
    ),
    (
        "CREATE TABLE q (k int PRIMARY KEY); CREATE TABLE r (k int PRIMARY KEY, b int);
         CREATE VIEW v AS SELECT * FROM q FULL JOIN r USING (k);
         ALTER TABLE r RENAME b TO c; INSERT INTO r VALUES (1, 2); SELECT * FROM v",
        "k|b: 1|2",
    ),
];

const NAMES: Cases = &[
    (
        r#"CREATE TABLE q (UserId int, "Kept" int, a int, PRIMARY KEY (UserId));
           ALTER TABLE q ADD COLUMN LATER int; ALTER TABLE q RENAME a TO NewName;
           INSERT INTO q VALUES (1, 2, 3, 4) RETURNING *"#,
        "userid|Kept|newname|later: 1|2|3|4",
    ),
    (
        r#"CREATE TABLE q (k int PRIMARY KEY); INSERT INTO q VALUES (1);
           CREATE VIEW v AS SELECT K, k AS One, k Two, k AS "Three" FROM q;
           CREATE VIEW w (Four) AS SELECT k FROM q; SELECT * FROM v, w"#,
        "k|one|two|Three|four: 1|1|1|1|1",
    ),
    (
        "CREATE VIEW v AS WITH w AS (SELECT 1 AS ServiceId) SELECT * FROM w; SELECT * FROM v",
        "serviceid: 1",
    ),
];

fn check(mut client: Client, cases: Cases) {
    for zone in ["UTC", "Pacific/Kiritimati"] {
        for (sql, expected) in cases {
            let answer = client.simple(&format!("BEGIN; SET LOCAL TIME ZONE '{zone}'; {sql}"));
            let answer = answer.unwrap_or_else(|failure| panic!("{sql}: {failure:?}"));
            let names: Vec<_> = answer.columns.into_iter().map(|(name, _)| name).collect();
            let line = |row: Vec<_>| row.into_iter().flatten().collect::<Vec<String>>().join("|");
            let rows: Vec<_> = answer.rows.into_iter().map(line).collect();
            let got = format!("{}: {}", names.join("|"), rows.join(","));
            assert_eq!(got, *expected, "in {zone}: {sql}");
            client.simple("ROLLBACK").unwrap();
        }
    }
}

fn check_node(cases: Cases) {
    let cluster = Cluster::empty(1, &[]);
    check(cluster.raw("n0"), cases);
}

#[test]
fn a_default_from_the_clock_is_the_transactions_time() {
    check_node(CLOCK);
}

#[test]
fn a_view_has_the_transactions_time_in_its_readers_zone() {
    check_node(VIEWS_AND_CLOCK);
}

#[test]
fn a_views_wildcard_takes_in_no_later_column() {
    check_node(WILDCARDS);
}

#[test]
fn a_new_columns_name_keeps_its_case_only_in_quotes() {
    check_node(NAMES);
}

async fn copy(client: &tokio_postgres::Client, sql: &str, data: &'static str) {
    let mut sink = pin!(client.copy_in(sql).await.unwrap());
    sink.send(Bytes::from(data)).await.unwrap();
    sink.finish().await.unwrap();
}

#[tokio::test]
async fn a_copy_gives_a_column_that_it_leaves_out_the_transactions_time() {
    let cluster = Cluster::empty(1, &[]);
    let client = cluster.connect("n0").await;
    let table = "CREATE TABLE q (k int PRIMARY KEY, seen timestamptz DEFAULT CURRENT_TIMESTAMP)";
    send(&client, &format!("{table}; BEGIN")).await;
    copy(&client, "COPY q (k) FROM STDIN", "1\n2\n").await;
    let now = text(&client, "SELECT now()").await;
    send(&client, "COMMIT").await;
    assert_eq!(text(&client, "SELECT seen FROM q").await, format!("{now},{now}"));
}

#[tokio::test]
async fn a_copy_beside_a_generated_column_is_read_as_in_postgresql() {
    let cluster = Cluster::empty(1, &[]);
    let client = cluster.connect("n0").await;
    let table =
        "CREATE TABLE q (k bigint PRIMARY KEY, twice bigint GENERATED ALWAYS AS (k * 2) STORED,
                 at timestamptz(0))";
    send(&client, &format!("{table}; SET TIME ZONE 'Asia/Tokyo'")).await;
    copy(&client, "COPY q FROM STDIN CSV", "1,2027-01-05 09:00:00.25\n").await;
    assert_eq!(text(&client, "SELECT * FROM q").await, "1|2|2027-01-05 09:00:00+09");
}

#[test]
fn the_checks_of_generated_values_do_not_count_as_returned_rows() {
    let cluster = Cluster::empty(1, &[]);
    let mut client = cluster.raw("n0");
    let table = "CREATE TABLE q (k bigint PRIMARY KEY, n bigint GENERATED ALWAYS AS (k) STORED)";
    client.simple(table).unwrap();
    // The statements of one transaction share the limit of 64 MiB, and the first leaves under one. Its column's name
    // is as long as a row.
    let pad = "x".repeat(1 << 20);
    let first = format!("INSERT INTO q SELECT -a FROM generate_series(1, 62) a RETURNING '{pad}'");
    let both = format!("{first}; INSERT INTO q SELECT generate_series(1, 40000)");
    let refusal = client.simple(&format!("{both} RETURNING NULL")).map(drop).unwrap_err();
    assert!(refusal.message.contains("returned rows are over the limit"), "{refusal:?}");
    assert_eq!(client.simple(&both).unwrap().tag, "INSERT 0 40000");
}

/// Columns whose `NOT NULL` follows what could be an operand.
const REQUIRED: &[&str] = &[
    "r varchar(50) NOT NULL",
    "r boolean DEFAULT false NOT NULL",
    "r timestamptz DEFAULT CURRENT_TIMESTAMP NOT NULL",
    "r int CHECK (r > 0) NOT NULL",
];
/// Columns that SQLite would fill or check otherwise, beside `k int` and `name text`.
const BY_WORDS: &[&str] = &[
    "x text DEFAULT current_user",
    "x serial",
    "x double precision DEFAULT (random())",
    "x text GENERATED ALWAYS AS (upper(name)) STORED",
    "x int GENERATED ALWAYS AS (k * 1.5) STORED",
];
const BY_VALUES: &[&str] = &[
    "x boolean GENERATED ALWAYS AS (k * 0.1 <= 0.3) STORED",
    "x int CHECK (x * 0.1 > 0.3)",
    "x int CHECK (x / 3.0 * 3 = x)",
    "x int GENERATED ALWAYS AS (6 / k) STORED",
    "x int CHECK (x >= 0 AND 60 % x < 1)",
    "x float8 CHECK (9 / (x - 1) > 2)",
    "x char(3) DEFAULT 'a'",
    "x json DEFAULT '1.0'",
    "x bit(3) DEFAULT '001'",
    "x time DEFAULT CURRENT_TIMESTAMP",
];
/// As Django, SQLAlchemy, Rails, Prisma and `pg_dump` write them, and arithmetic that is the same.
const ORDINARY: &[&str] = &[
    r#""a" varchar(150) NOT NULL, "b" smallint NOT NULL CHECK ("b" >= 0), "c" timestamp with time zone NULL,
       "d" uuid NOT NULL, "e" jsonb NOT NULL, "f" inet NULL"#,
    "a VARCHAR(30) DEFAULT 'new' NOT NULL, b BOOLEAN DEFAULT false NOT NULL, c INTEGER DEFAULT '0' NOT NULL,
     d TIMESTAMP WITHOUT TIME ZONE DEFAULT CURRENT_TIMESTAMP NOT NULL, e FLOAT DEFAULT 0.1 NOT NULL,
     f BOOLEAN DEFAULT 'true' NOT NULL, g JSON DEFAULT '{}' NOT NULL, h DATE DEFAULT CURRENT_DATE NOT NULL,
     CONSTRAINT state CHECK (a IN ('new', 'old')), CHECK (length(a) > 0 AND a <> ''), CHECK (d >= '2020-01-01 00:00:00')",
    r#""a" character varying(255) DEFAULT '' NOT NULL, "b" timestamp(6) NOT NULL, "c" bigint DEFAULT -1 NOT NULL,
       "d" character(2) DEFAULT 'en' NOT NULL, "e" text[] DEFAULT '{}' NOT NULL, "f" varchar(9) DEFAULT NULL"#,
    r#""a" TIMESTAMP(3) NOT NULL DEFAULT CURRENT_TIMESTAMP, "b" DOUBLE PRECISION NOT NULL DEFAULT 0,
       "c" time(0) NOT NULL DEFAULT '09:00:00', "d" inet DEFAULT '10.0.0.1', "e" text DEFAULT 1.5, "f" text DEFAULT 7,
       key bytea"#,
    "a float8 CHECK (a * 0.1 < 5), b float8 GENERATED ALWAYS AS (k / 100.0) STORED, c int CHECK (c * 0.5 <= 9),
     d int DEFAULT (60 * 60) CHECK (d % 60 = 0 AND d / (2 * 30) < 99), e int GENERATED ALWAYS AS (6 / nullif(k, 0)) STORED",
    "a int CHECK (a > 0), b int GENERATED ALWAYS AS (k / a) STORED,
     c float8 GENERATED ALWAYS AS (CASE WHEN k = 0 THEN 0 ELSE 100.0 * a / k END) STORED",
];

fn table(columns: &str) -> String {
    format!("BEGIN; CREATE TABLE q (k int PRIMARY KEY, name text, {columns})")
}

fn check_refused(client: &mut Client, sql: &str) {
    let Err(failure) = client.simple(sql) else { panic!("accepted: {sql}") };
    let is_clear = failure.state == "0A000" && failure.message.contains("is not supported");
    assert!(is_clear, "{sql}: {failure:?}");
    client.simple("ROLLBACK").unwrap();
}

#[test]
fn not_null_does_not_hide_a_column_that_sqlite_would_read_otherwise() {
    let cluster = Cluster::empty(1, &[]);
    let mut client = cluster.raw("n0");
    let added = table("a int") + "; ALTER TABLE q ADD x varchar(64) NOT NULL DEFAULT current_user";
    let beside = |column| REQUIRED.iter().map(move |it| table(&format!("{it}, {column}")));
    for sql in BY_WORDS.iter().flat_map(beside).chain([added]) {
        check_refused(&mut client, &sql);
    }
}

/// The starts of views in which `#` is only a name.
const NAMED_VIEWS: &[&str] = &[
    "SELECT k #, name FROM q",
    "SELECT name FROM q #",
    "SELECT name FROM (SELECT k, name FROM q) #",
    "SELECT (SELECT 1 AS #) AS one FROM q",
    "WITH # AS (SELECT k, name FROM q) SELECT name FROM #",
];

fn named_views(condition: &str) -> impl Iterator<Item = String> {
    let named = |word| NAMED_VIEWS.iter().map(move |it| it.replace('#', word));
    let queries = ["datetime", "strict", "blob", "rowid", "virtual"].into_iter().flat_map(named);
    queries
        .map(move |query| format!("{}; CREATE VIEW v AS {query} WHERE {condition}", table("a int")))
}

#[test]
fn a_name_that_is_a_word_of_sqlites_does_not_hide_what_it_would_read_otherwise() {
    let cluster = Cluster::empty(1, &[]);
    let mut client = cluster.raw("n0");
    named_views("name LIKE 'a%'").for_each(|sql| check_refused(&mut client, &sql));
    for sql in named_views("k > 0") {
        client.simple(&format!("{sql}; ROLLBACK")).unwrap_or_else(|it| panic!("{sql}: {it:?}"));
    }
}

#[test]
fn values_that_sqlite_would_compute_or_store_otherwise_are_refused() {
    let cluster = Cluster::empty(1, &[]);
    let mut client = cluster.raw("n0");
    let time = table("t time") + "; INSERT INTO q (k, t) VALUES (1, now())";
    let keys = ["k inet PRIMARY KEY", "d date, t time, CONSTRAINT slot PRIMARY KEY (d, t)"];
    let keys = keys.map(|columns| format!("BEGIN; CREATE TABLE q ({columns})"));
    for sql in BY_VALUES.iter().map(|column| table(column)).chain([time]).chain(keys) {
        check_refused(&mut client, &sql);
    }
}

fn check_accepted(client: &mut Client, columns: &str) {
    client
        .simple(&(table(columns) + "; ROLLBACK"))
        .unwrap_or_else(|it| panic!("{columns}: {it:?}"));
}

#[test]
fn a_json_default_may_be_a_fraction_that_keeps_its_digits() {
    let cluster = Cluster::empty(1, &[]);
    let mut client = cluster.raw("n0");
    let create = "CREATE TABLE q (k int PRIMARY KEY, x jsonb DEFAULT '1.5')";
    client.simple(&format!("{create}; INSERT INTO q (k) VALUES (1)")).unwrap();
    assert_eq!(client.simple("SELECT k FROM q WHERE x::text = '1.5'").unwrap().rows.len(), 1);
}

#[test]
fn a_table_is_not_made_like_another() {
    let cluster = Cluster::empty(1, &[]);
    let like = table("a int") + "; CREATE TABLE r (LIKE q, id int PRIMARY KEY)";
    check_refused(&mut cluster.raw("n0"), &like);
}

#[test]
fn if_not_exists_passes_over_a_table_that_would_be_refused_today() {
    let cluster = Cluster::empty(1, &[]);
    let mut client = cluster.raw("n0");
    let create = "CREATE TABLE IF NOT EXISTS bans (ip inet PRIMARY KEY)";
    check_refused(&mut client, create);
    for sql in ["SET meshrow.dialect = sqlite", create, "RESET meshrow.dialect", create] {
        client.simple(sql).unwrap();
    }
}

#[test]
fn ordinary_tables_are_accepted() {
    let cluster = Cluster::empty(1, &[]);
    let mut client = cluster.raw("n0");
    ORDINARY.iter().chain(REQUIRED).for_each(|columns| check_accepted(&mut client, columns));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn the_expected_answers_are_those_of_postgresql() {
    let server = Postgres::start();
    for cases in [CLOCK, VIEWS_AND_CLOCK, WILDCARDS, NAMES] {
        check(server.connect(), cases);
    }
    let mut client = server.connect();
    for sql in named_views("name LIKE 'a%'") {
        client.simple(&format!("{sql}; ROLLBACK")).unwrap_or_else(|it| panic!("{sql}: {it:?}"));
    }
    for columns in [REQUIRED, BY_WORDS, BY_VALUES, ORDINARY].concat() {
        check_accepted(&mut client, columns);
    }
}
