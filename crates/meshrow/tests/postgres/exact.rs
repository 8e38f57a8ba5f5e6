//! Statements that once got another answer than PostgreSQL's, with no error to say so. The ignored
//! test checks the expected answers against a real server.

use futures_util::SinkExt;

use crate::dialect::{http, rows};
use crate::differential::wire::{Client, Postgres};
use crate::{Cluster, in_sqlite, state, text};

pub const SCHEMA: &str = "
    CREATE TABLE t (id bigint PRIMARY KEY, c char(3), v varchar(9), f float8, word text);
    INSERT INTO t VALUES (1, 'abc', 'abc ', NULL, 'abc ');
    CREATE TABLE p (a text, b bigint DEFAULT 7, n bigint, PRIMARY KEY (a, b));
    INSERT INTO p VALUES ('x', 7, 5)";

/// Each runs in a transaction that is rolled back. It gives its last rows, or its SQLSTATE.
pub type Cases = &'static [(&'static str, &'static str)];

pub const UPSERTS: Cases = &[
    ("INSERT INTO t (id) VALUES (2), (2) ON CONFLICT (id) DO UPDATE SET f = 1", "21000"),
    ("INSERT INTO t (id) VALUES (1), (3), ('1') ON CONFLICT (id) DO UPDATE SET f = 1", "21000"),
    ("INSERT INTO t (id) SELECT 2 FROM t, (VALUES (1), (2)) x ON CONFLICT (id) DO UPDATE SET f = 1", "21000"),
    ("INSERT INTO p (a) VALUES ('y'), ('y') ON CONFLICT (a, b) DO UPDATE SET n = 1", "21000"),
    ("INSERT INTO t (id) VALUES (2), (2) ON CONFLICT (id) DO UPDATE SET f = 1 WHERE false", "21000"),
    (
        "INSERT INTO p VALUES ('x', 7, 9), ('x', 7, 1) ON CONFLICT (a, b)
         DO UPDATE SET n = excluded.n WHERE excluded.n > p.n",
        "21000",
    ),
    (
        "INSERT INTO p VALUES ('x', 7, 1), ('x', 7, NULL), ('x', 7, 9) ON CONFLICT (a, b)
         DO UPDATE SET n = excluded.n WHERE excluded.n > p.n RETURNING n",
        "9",
    ),
    ("INSERT INTO t (id) VALUES (2), (2) ON CONFLICT DO NOTHING RETURNING id", "2"),
    (
        "INSERT INTO p (a, b) VALUES ('x', 7), ('x', 8), ('X', 7) ON CONFLICT (a, b) DO UPDATE SET n = 0;
         INSERT INTO p (a, b) VALUES ('x', 7), ('x', 8), ('X', 7) ON CONFLICT (a, b) DO UPDATE SET n = 0;
         SELECT count(*), count(n) FROM p",
        "3|3",
    ),
];

const CHARS: Cases = &[
    ("SELECT count(*) FROM t WHERE c = 'abc '", "1"),
    ("SELECT 'abc  ' = c, c <> 'abc ', c < 'abc ', c >= 'abc ', c = 'ab ' FROM t", "t|f|f|t|f"),
    ("SELECT c IN ('x', 'abc '), c = ANY('{\"abc \"}'), 'abc ' IN (c, c) FROM t", "t|t|t"),
    ("SELECT (id, c) = (1, 'abc '), (id, c) IN ((1, 'abc '), (2, 'x')) FROM t", "t|t"),
    (
        "SELECT c = v, c = word, c = 'abc '::varchar, c::text = 'abc ', v = 'abc' FROM t",
        "t|f|t|f|f",
    ),
    ("SELECT coalesce(c, 'x') = 'abc ', nullif(c, 'abc ') IS NULL, c LIKE 'abc ' FROM t", "t|t|f"),
    ("SELECT max(x) = 'abc ' FROM (SELECT c AS x FROM t) q WHERE x IN (SELECT v FROM t)", "t"),
    ("SELECT CASE c WHEN 'abc ' THEN 1 END, (SELECT c FROM t) = 'abc ' FROM t", "1|t"),
    ("CREATE VIEW w AS SELECT c FROM t; SELECT count(*) FROM w WHERE c = 'abc '", "1"),
    (
        "SELECT greatest(c, 'abc ') || '|', least('abc ', c), greatest(c, 'abd ') FROM t",
        "abc||abc |abd ",
    ),
    (
        "SELECT length(greatest(c, 'x ')), octet_length(greatest(c, 'x ')), concat(least(c, 'a '), 1) FROM t",
        "1|2|a 1",
    ),
    (
        "SELECT least(c, 'a') = 'a ', least(c, 'a ') IN ('a', 'b'), least(c, 'a ') LIKE 'a' FROM t",
        "t|t|f",
    ),
    ("SELECT coalesce(nullif(c, c), v) || '|', coalesce(nullif(c, c), v) = word FROM t", "abc||f"),
    (
        "SELECT CASE WHEN id = 1 THEN v ELSE c END || '|', CASE WHEN id = 1 THEN word ELSE c END || '|' FROM t",
        "abc||abc|",
    ),
    ("SELECT CASE WHEN id = 0 THEN c ELSE v END || '|' FROM t", "abc |"),
    ("SELECT x, x || '|' FROM (SELECT greatest(c, 'x ') AS x FROM t) q", "x |x|"),
    ("SELECT max(greatest(c, 'x ')), max(greatest(c, 'x ')) || '|' FROM t", "x |x|"),
    ("SELECT count(*) FROM (SELECT c FROM t UNION SELECT v FROM t) q", "1"),
    (
        "SELECT count(DISTINCT c), sum(length(c)) FROM (SELECT c FROM t UNION ALL SELECT v FROM t) q",
        "1|6",
    ),
    ("SELECT nullif(greatest(c, 'x '), 'y'), nullif(greatest(c, 'x '), word) FROM t", "x |x"),
    ("UPDATE t SET word = greatest(c, 'x ') RETURNING word", "x"),
    (
        "CREATE VIEW w AS SELECT coalesce(nullif(c, c), 'ab') || '|' AS x FROM t; SELECT x FROM w",
        "ab|",
    ),
];

/// At any hour, one of these zones has another date than UTC.
const ZONES: Cases = &[
    (
        "CREATE VIEW w AS SELECT current_date AS day, current_timestamp AS at;
         CREATE VIEW x AS SELECT * FROM w; SET TIME ZONE 'Pacific/Kiritimati';
         SELECT day = current_date, at = now() FROM x",
        "t|t",
    ),
    (
        "CREATE VIEW w AS SELECT current_date AS day; SET TIME ZONE 'Pacific/Pago_Pago';
         SELECT day = current_date FROM w",
        "t",
    ),
    (
        "CREATE TABLE z (a timestamp PRIMARY KEY, b timestamptz);
         INSERT INTO z VALUES ('2027-01-05 09:00', '2027-01-05 00:00Z');
         CREATE VIEW w AS SELECT a = b AS same, b = '2027-01-05 00:00:00' AS fixed FROM z;
         SET TIME ZONE 'Asia/Tokyo'; SELECT * FROM w",
        "t|t",
    ),
];

const NULLS: Cases = &[
    ("SELECT coalesce(id, 0) FROM t ORDER BY word", "1,2"),
    ("SELECT coalesce(id, 0) FROM t ORDER BY word DESC, id LIMIT 1", "2"),
    ("SELECT coalesce(id, 0) FROM t ORDER BY word NULLS FIRST", "2,1"),
    ("SELECT coalesce(id, 0) FROM t ORDER BY f, t.word::text FOR UPDATE", "1,2"),
    ("SELECT word AS id, coalesce(id, 0) FROM t ORDER BY id", "abc |1,2"),
    ("SELECT coalesce(t.id, 0) FROM t LEFT JOIN p ON t.id = 1 ORDER BY p.a", "1,2"),
    ("SELECT (SELECT coalesce(id, 0) FROM t ORDER BY (word) ASC LIMIT 1)", "1"),
    (
        "SELECT coalesce(id, 0), count(*) OVER (ORDER BY word ROWS 1 PRECEDING) FROM t ORDER BY 1",
        "1|1,2|2",
    ),
    ("SELECT string_agg(coalesce(word, '-'), '' ORDER BY word) FROM t", "abc -"),
    ("SELECT word AS rows FROM t UNION SELECT coalesce(a, '') FROM p ORDER BY rows", "abc ,x,"),
    (
        "INSERT INTO p (a, n) SELECT 'y', coalesce(id, 0) FROM t ORDER BY word ON CONFLICT DO NOTHING RETURNING n",
        "1",
    ),
];

fn check_nulls(client: &mut Client) {
    for (sql, expected) in NULLS {
        let sql = format!("BEGIN; INSERT INTO t (id) VALUES (2); {sql}");
        assert_eq!(answer(client, &sql), *expected, "{sql}");
        client.simple("ROLLBACK").unwrap();
    }
}

const VIEWS: Cases = &[
    ("CREATE VIEW w AS SELECT id / (id - 1) AS q FROM t; SELECT q FROM w", "22012"),
    ("CREATE VIEW w AS SELECT id FROM t WHERE id % (id - 1) = 0; SELECT * FROM w", "22012"),
    ("CREATE VIEW w AS SELECT id + 9223372036854775807 AS n FROM t; SELECT n FROM w", "22003"),
    ("CREATE VIEW w AS SELECT id * 0.1 + 0.2 AS n FROM t; SELECT n FROM w", "0.3"),
    ("CREATE VIEW w AS SELECT id FROM t WHERE id * 0.1 + 0.2 = 0.3; SELECT * FROM w", "1"),
    (
        "CREATE VIEW w (n) AS SELECT id * 0.1 FROM t; CREATE VIEW x AS SELECT n * 3 AS m FROM w;
         CREATE VIEW y AS SELECT * FROM x; WITH t AS (SELECT 5 AS id) SELECT m, id FROM y, t",
        "0.3|5",
    ),
    (
        "CREATE VIEW w AS SELECT 1 / (count(*) OVER o - 1) AS q FROM t NATURAL JOIN (SELECT 1 AS id) x
         WINDOW o AS (PARTITION BY id); SELECT q FROM w",
        "22012",
    ),
    (
        "CREATE VIEW w AS SELECT sum(id) + 9007199254740992 AS n FROM t; SELECT n FROM w",
        "9007199254740993",
    ),
    (
        "CREATE VIEW w AS SELECT id + 1 AS n FROM t UNION ALL SELECT id * 0.25 FROM t;
         SELECT min(n) FROM w",
        "0.25",
    ),
    ("CREATE VIEW w AS SELECT sum(id) AS n FROM (SELECT id * 0.25 AS id FROM t) q; SELECT n FROM w", "0.25"),
    (
        "CREATE VIEW w AS WITH RECURSIVE r (id, more) AS (SELECT sum(id), true FROM t
         UNION ALL SELECT id * 0.25, false FROM r WHERE more) SELECT id FROM r; SELECT min(id) FROM w",
        "0.25",
    ),
    (
        "CREATE VIEW w AS SELECT abs(-coalesce(sum(CASE WHEN id > 0.5 THEN id END), 0)) + 9007199254740992 AS n
         FROM t; SELECT n FROM w",
        "9007199254740993",
    ),
    ("CREATE VIEW w AS SELECT id << 40 AS a, 12 >> 1 + 1 AS b FROM t; SELECT * FROM w", "1099511627776|3"),
    ("SELECT 1 << 31, 1 << 33, -8 >> 1, 1::int2 << 15, id << 64, id << '2' FROM t", "-2147483648|2|-4|-32768|1|4"),
];

const RARER: Cases = &[
    ("CREATE VIEW w AS SELECT id / ntile(1) OVER () / (id - 1) AS q FROM t; SELECT q FROM w", "22012"),
    ("CREATE VIEW w AS SELECT (SELECT 1 UNION SELECT 2) AS q; SELECT q FROM w", "21000"),
    (
        "CREATE VIEW w AS SELECT concat_ws('-', c, f, id + 1) AS a FROM (SELECT c, id, NULL AS f FROM t) q;
         SELECT a FROM w",
        "abc-2",
    ),
    (
        "CREATE VIEW w AS SELECT sign(-id) * 2 AS a, cume_dist() OVER () AS b, nth_value(id, 2) OVER () AS c, lag(id, 1, 7) OVER () AS d,
            ntile(2) OVER () AS e FROM t; SELECT * FROM w",
        "-2|1|7|1",
    ),
];

/// At any hour, one of these zones has another date than UTC.
fn check_defaults(client: &mut Client) {
    let table =
        "CREATE TABLE d (id bigint PRIMARY KEY DEFAULT 0, n bigint, day date DEFAULT CURRENT_DATE,
        at timestamp DEFAULT CURRENT_TIMESTAMP, utc timestamptz DEFAULT CURRENT_TIMESTAMP)";
    client.simple(table).unwrap();
    for zone in ["Pacific/Kiritimati", "Pacific/Pago_Pago"] {
        let sql = format!(
            "BEGIN; SET TIME ZONE '{zone}'; INSERT INTO d DEFAULT VALUES; INSERT INTO d VALUES (1), (2);
             INSERT INTO d (at, id) VALUES (DEFAULT, 3); INSERT INTO d (id) SELECT id + 3 FROM t
                ON CONFLICT (id) DO UPDATE SET n = 1;
             INSERT INTO d VALUES (5, 0, NULL, NULL); UPDATE d SET at = DEFAULT, day = DEFAULT WHERE id = 5;
             SELECT count(*) FROM d WHERE day = CURRENT_DATE AND at = utc AND now() - utc < '1 minute'"
        );
        assert_eq!(answer(client, &sql), "6", "{zone}");
        client.simple("ROLLBACK").unwrap();
    }
}

const SETTINGS: Cases = &[
    ("SELECT id FROM t LIMIT -1", "2201W"),
    ("SELECT id FROM t LIMIT -1 OFFSET 0", "2201W"),
    ("SELECT id FROM t OFFSET -1", "2201X"),
    ("SET synchronous_commit = nonsense", "22023"),
    ("SET synchronous_commit = false; SHOW synchronous_commit", "off"),
    ("SET synchronous_commit = remote_apply; SET lock_timeout = '2s'; SHOW lock_timeout", "2s"),
    ("SET lock_timeout = 'soon'", "22023"),
];

const SPACES: Cases = &[
    ("SELECT id>-1, id>=-1, id<>-1, id<=+1, id>-+-2, id*-1, id/-1 FROM t", "t|t|t|t|f|-1|-1"),
    ("SELECT id FROM t WHERE id>-1 AND id<>-1", "1"),
    ("SELECT '[1, 2]'::jsonb->>-1, '[1, 2]'::jsonb->-2", "2|1"),
    ("SELECT a<@a, a<@ARRAY['b'], a<@$${a}$$ FROM (SELECT ARRAY['a'] AS a) q", "t|f|t"),
    ("INSERT INTO t (id, f) SELECT 2, 0 ON CONFLICT (id) DO NOTHING RETURNING id", "2"),
    ("INSERT INTO t (id) SELECT id FROM t UNION SELECT 3 ON CONFLICT DO NOTHING RETURNING id", "3"),
    ("INSERT INTO t (id) SELECT 4 UNION (SELECT 1) ON CONFLICT DO NOTHING RETURNING id", "4"),
    ("SELECT id FROM t WHERE id IN ((SELECT 1) UNION (SELECT 9)) FOR UPDATE", "1"),
];

const CHECK_NAMES: Cases = &[
    (
        "CREATE TABLE k (id int PRIMARY KEY, n int CHECK (n > 0)); ALTER TABLE k RENAME n TO m;
         ALTER TABLE k ADD n int CHECK (n > 0); ALTER TABLE k DROP CONSTRAINT k_n_check;
         INSERT INTO k VALUES (1, -1, 1) RETURNING m",
        "-1",
    ),
    (
        "CREATE TABLE k (id int PRIMARY KEY, n int CHECK (n > 0)); ALTER TABLE k RENAME n TO m;
         ALTER TABLE k ADD n int CHECK (n > 0); ALTER TABLE k DROP m;
         ALTER TABLE k DROP CONSTRAINT IF EXISTS k_n_check; INSERT INTO k VALUES (1, -1)",
        "23514",
    ),
    (
        "CREATE TABLE k (id int PRIMARY KEY, n date CHECK (n > '2020-01-01'), CHECK (id > 0));
         ALTER TABLE k RENAME TO l; ALTER TABLE l DROP CONSTRAINT k_n_check;
         ALTER TABLE l DROP CONSTRAINT k_id_check; INSERT INTO l VALUES (0, '2019-1-1') RETURNING n",
        "2019-01-01",
    ),
];

const TO_TEXT: Cases = &[(
    "CREATE TABLE k (id int PRIMARY KEY, u uuid, d date, at timestamp); CREATE INDEX i ON k (d DESC);
     INSERT INTO k VALUES (1, 'ABCDEF8724364587856451e415501559', '2027-1-5', '2027-1-5 9:00:00.50');
     COMMIT; BEGIN; ALTER TABLE k ALTER u TYPE text, ALTER d TYPE text, ALTER at TYPE text;
     INSERT INTO k VALUES (2, 'A', '007', '1.50'); COMMIT; SELECT * FROM k WHERE d < '3' ORDER BY d",
    "2|A|007|1.50,1|abcdef87-2436-4587-8564-51e415501559|2027-01-05|2027-01-05 09:00:00.5",
)];

pub fn answer(client: &mut Client, sql: &str) -> String {
    let line = |row: Vec<Option<String>>| row.into_iter().flatten().collect::<Vec<_>>().join("|");
    match client.simple(sql) {
        Ok(answer) => answer.rows.into_iter().map(line).collect::<Vec<_>>().join(","),
        Err(failure) => failure.state,
    }
}

pub fn check(client: &mut Client, cases: Cases) {
    for (sql, expected) in cases {
        assert_eq!(answer(client, &format!("BEGIN; {sql}")), *expected, "{sql}");
        client.simple("ROLLBACK").unwrap();
    }
}

fn check_parameters(client: &mut Client) {
    for (condition, oid, value, count) in [
        ("c = $1 AND c <= $1", 0, "abc ", 1),
        ("c = $1 AND v = $1", 0, "abc", 1),
        ("c = $1 AND v = $1 AND word <> $1", 0, "abc ", 1),
        ("v = $1", 1042, "abc  ", 1),
        ("c = $1", 1043, "abc ", 1),
        ("c = $1", 25, "abc ", 0),
        ("c = ANY($1)", 0, "{\"abc \"}", 1),
    ] {
        let sql = format!("SELECT id FROM t WHERE {condition}");
        let found = client.extended(&sql, &[(oid, value.to_owned())], false).unwrap();
        assert_eq!(found.rows.len(), count, "{sql} with {oid}");
    }
    let chars = [(1042, "abc".to_owned()), (1042, "x".to_owned())];
    match client.extended("SELECT id FROM t WHERE v IN ($1, $2)", &chars, false) {
        Ok(found) => assert_eq!(found.rows.len(), 0),
        Err(failure) => assert_eq!(failure.state, "0A000"),
    }
}

fn check_later_mistakes(client: &mut Client) {
    for mistake in ["SELEC 1", "SELECT (1", "SELECT 'a", "CREATE TABLE (", "BEGIN SOON"] {
        let sql = format!("BEGIN; DELETE FROM t; COMMIT; SELECT 1; {mistake}");
        assert!(["42601", "0A000"].contains(&&*answer(client, &sql)), "{sql}");
        assert_eq!(answer(client, "SELECT count(*) FROM t"), "1", "{sql}");
    }
    let sql = "BEGIN; DELETE FROM p; COMMIT; SELECT * FROM nowhere";
    assert_eq!(answer(client, sql), "42P01");
    assert_eq!(answer(client, "SELECT count(*) FROM p"), "0");
}

pub fn start() -> (Cluster, Client) {
    let cluster = Cluster::empty(1, &[]);
    let mut client = cluster.raw("n0");
    client.simple(SCHEMA).unwrap();
    (cluster, client)
}

#[test]
#[ignore = "needs PostgreSQL"]
fn the_expected_answers_are_those_of_postgresql() {
    let server = Postgres::start();
    let mut client = server.connect();
    client.simple(SCHEMA).unwrap();
    [UPSERTS, CHARS, ZONES, VIEWS, RARER, SETTINGS, SPACES, CHECK_NAMES, TO_TEXT]
        .into_iter()
        .for_each(|cases| check(&mut client, cases));
    check_parameters(&mut client);
    check_nulls(&mut client);
    check_defaults(&mut client);
    check_later_mistakes(&mut client);
}

#[test]
fn an_upsert_writes_no_row_twice() {
    let (_cluster, mut client) = start();
    check(&mut client, UPSERTS);
    client
        .simple(&in_sqlite("CREATE TABLE k (name TEXT COLLATE NOCASE PRIMARY KEY, n bigint)"))
        .unwrap();
    let mut upsert = |names: &[String]| {
        let names = names.join("'), ('");
        let sql =
            format!("INSERT INTO k VALUES ('{names}') ON CONFLICT (name) DO UPDATE SET n = 1");
        answer(&mut client, &sql)
    };
    let mut names: Vec<_> = (0..3000).map(|number| format!("n{number}")).collect();
    assert_eq!([upsert(&names), upsert(&names)], ["", ""]);
    names.push("N7".into());
    assert_eq!(upsert(&names), "21000");
}

#[test]
fn spaces_at_the_end_do_not_count_beside_a_char() {
    let (_cluster, mut client) = start();
    check(&mut client, CHARS);
    check_parameters(&mut client);
    assert_eq!(answer(&mut client, "CREATE VIEW w AS SELECT id FROM t WHERE c = 'abc '"), "0A000");
    client.simple("CREATE INDEX by_c ON t (c)").unwrap();
    let plan = "EXPLAIN QUERY PLAN SELECT * FROM t WHERE c = 'abc '";
    assert!(answer(&mut client, plan).contains("SEARCH"));
}

#[test]
fn a_view_has_the_time_and_the_zone_of_the_session_that_reads_it() {
    let (_cluster, mut client) = start();
    check(&mut client, ZONES);
    let untranslated = "CREATE VIEW w AS SELECT current_date AS day, sin(f) AS x FROM t";
    assert_eq!(answer(&mut client, untranslated), "0A000");
}

#[test]
fn null_sorts_last_except_in_sqlites_dialect() {
    let (_cluster, mut client) = start();
    check_nulls(&mut client);
    client.simple("CREATE INDEX by_word ON t (word)").unwrap();
    for rest in ["p ORDER BY a, p.b", "t ORDER BY word DESC"] {
        let plan = answer(&mut client, &format!("EXPLAIN QUERY PLAN SELECT 1 FROM {rest}"));
        assert!(plan.contains("SCAN") && !plan.contains("B-TREE"), "{plan}");
    }
    client.simple("INSERT INTO t (id) VALUES (2); SET meshrow.dialect = sqlite").unwrap();
    assert_eq!(answer(&mut client, "SELECT id FROM t ORDER BY word"), "2,1");
}

/// SQLAlchemy asks in this way whether a table exists.
#[test]
fn the_catalog_takes_an_array_and_refuses_what_it_lacks() {
    let (_cluster, mut client) = start();
    let tables = "SELECT relname FROM pg_catalog.pg_class WHERE relname > 'p' AND relkind = ANY";
    for array in ["ARRAY['r', 'v']", "ARRAY['r'::VARCHAR, 'v'::VARCHAR]"] {
        assert_eq!(answer(&mut client, &format!("{tables} ({array}) AND relnatts > 0")), "t");
    }
    for lacking in ["SELECT oid FROM pg_operator", "SELECT relfilenode FROM pg_class"] {
        assert_eq!(answer(&mut client, lacking), "0A000");
    }
}

#[test]
fn the_catalog_gives_booleans_and_heeds_the_schema_in_a_name() {
    let (_cluster, mut client) = start();
    for (value, expected) in [
        ("pg_is_in_recovery()", "f"),
        ("pg_catalog.pg_is_in_recovery() AS standby", "f"),
        ("NOT pg_is_in_recovery(), has_table_privilege('t', 'select')", "t|t"),
        ("EXISTS (SELECT 1 FROM pg_tables)", "t"),
        ("(SELECT count(*) > 99 FROM pg_tables)", "f"),
        ("CASE WHEN pg_is_in_recovery() = false THEN 2 END", "2"),
        ("sum((relname = 't')::int) FROM pg_class", "1"),
        ("relname ~ '^t$' FROM pg_class WHERE oid = to_regclass('t')", "t"),
        ("to_regclass('other.t') IS NULL, to_regclass('public.t') IS NULL", "t|f"),
        ("to_regclass('public.t'), pg_catalog.to_regclass('t') AS name", "t|t"),
        ("to_regclass('p')::text, to_regclass('p')::oid = 'p'::regclass", "p|t"),
    ] {
        assert_eq!(answer(&mut client, &format!("SELECT {value}")), expected, "{value}");
    }
}

#[test]
fn long_documents_are_compared_if_that_is_quick() {
    let (_cluster, mut client) = start();
    let list = |item: fn(u32) -> String| Vec::from_iter((0..40_000).map(item)).join(",");
    let (numbers, members) = (list(|it| it.to_string()), list(|it| format!("\"{it}\":[{it}]")));
    for (whole, part, expected) in [
        (format!("[{numbers}]"), format!("[39999,{numbers}]"), "t"),
        (format!("[{numbers}]"), format!("[{numbers},-1]"), "f"),
        (format!("{{{members}}}"), format!("{{{members}}}"), "t"),
    ] {
        assert_eq!(answer(&mut client, &format!("SELECT '{whole}'::jsonb @> '{part}'")), expected);
    }
}

#[test]
fn a_view_that_is_made_on_this_port_computes_as_in_postgresql() {
    let (_cluster, mut client) = start();
    check(&mut client, VIEWS);
    check(&mut client, RARER);
    for value in [
        "concat_ws(',', word, id > 0)",
        "sign(f) / 2",
        "current_time, id / 0",
        "lag(f, 1, 1) OVER () / 2",
    ] {
        assert_eq!(
            answer(&mut client, &format!("CREATE VIEW w AS SELECT {value} FROM t")),
            "0A000"
        );
    }
    let long = format!("CREATE VIEW w AS SELECT 0{} FROM t", " + id".repeat(900));
    assert_eq!(answer(&mut client, &long), "0A000");
    let cut = "CREATE VIEW w AS SELECT (x + 2) / 2 AS h FROM (SELECT coalesce(f, 1) AS x FROM t) q";
    assert_eq!(answer(&mut client, cut), "0A000");
    client.simple("CREATE VIEW w AS SELECT id, id * 0.5 AS half, 1 + 1 AS two FROM t").unwrap();
    let types: Vec<_> =
        client.simple("SELECT * FROM w").unwrap().columns.into_iter().map(|it| it.1).collect();
    assert_eq!(types, [20, 1700, 23]);
    assert!(
        answer(&mut client, "EXPLAIN QUERY PLAN SELECT * FROM w WHERE id = 1").contains("SEARCH")
    );
}

#[tokio::test]
async fn other_views_and_other_interfaces_keep_sqlites_arithmetic() {
    let (cluster, _) = start();
    let client = cluster.connect("n0").await;
    let view = |name| format!("CREATE VIEW {name} AS SELECT id / (id - 1) AS q FROM t");
    let both = format!("{}; SET meshrow.dialect = sqlite; {}; RESET ALL", view("a"), view("b"));
    client.batch_execute(&both).await.unwrap();
    assert_eq!(text(&client, "SELECT q FROM b").await, "NULL");
    assert_eq!(rows(&http(&cluster), "SELECT q FROM a", &[]).await, "NULL");
    let read = client.prepare("SELECT q FROM a").await.unwrap();
    assert_eq!(state(client.query(&read, &[]).await), "22012");
    let replace = "DROP VIEW a; CREATE VIEW a AS SELECT id / (id + 1) AS q FROM t";
    cluster.connect("n0").await.batch_execute(replace).await.unwrap();
    assert_eq!(client.query_one(&read, &[]).await.unwrap().get::<_, i64>(0), 0);
}

#[test]
fn a_default_from_the_clock_is_in_the_sessions_zone() {
    check_defaults(&mut start().1);
}

#[test]
fn a_string_takes_the_type_of_each_value_in_a_column_that_has_none() {
    let (_cluster, mut client) = start();
    let table = "CREATE TABLE s (id bigint PRIMARY KEY, port); CREATE INDEX by_port ON s (port);
        INSERT INTO s VALUES (1, 80), (2, 443), (3, '80'), (4, 'web'), (5, NULL)";
    client.simple(&in_sqlite(table)).unwrap();
    for (condition, value, expected) in [
        ("port = #", "80", "1,3"),
        ("# <> port", "80", "2,4"),
        ("port IS DISTINCT FROM #", "80", "2,4,5"),
        ("port IN (#, 'web')", "80", "1,3,4"),
        ("port = ANY(#)", "{443,web}", "2,4"),
        ("port > #", "100", "2,3,4"),
        ("# > port", "81", "1,3"),
        ("port <= #", "web", "1,2,3,4"),
        ("(port, id) = (#, 2)", "443", "2"),
        ("(port, id) IN ((#, 2), ('80', 1))", "443", "1,2"),
    ] {
        let select = |with: &str| {
            format!("SELECT id FROM s WHERE {} ORDER BY id", condition.replace('#', with))
        };
        assert_eq!(answer(&mut client, &select(&format!("('{value}')"))), expected, "{condition}");
        let found = client.extended(&select("$1"), &[(0, value.to_owned())], false).unwrap();
        assert_eq!(Vec::from_iter(found.rows.into_iter().flatten().flatten()).join(","), expected);
    }
    let plan = answer(
        &mut client,
        "EXPLAIN QUERY PLAN SELECT id FROM s WHERE port > '1' ORDER BY port NULLS FIRST",
    );
    assert!(plan.contains("SEARCH") && !plan.contains("TEMP"), "{plan}");
}

#[test]
fn a_views_column_with_a_word_for_null_is_text() {
    let (_cluster, mut client) = start();
    let views = "CREATE TABLE h (id bigint PRIMARY KEY, seen timestamptz); SET meshrow.dialect = sqlite;
        CREATE VIEW a AS SELECT id, coalesce(seen, 'never') AS seen FROM h;
        CREATE VIEW b AS SELECT id, max(seen) AS seen FROM a GROUP BY id; RESET ALL; INSERT INTO h VALUES (1)";
    client.simple(views).unwrap();
    for view in ["a", "b"] {
        assert_eq!(
            answer(&mut client, &format!("SELECT * FROM {view} WHERE seen = 'never'")),
            "1|never"
        );
    }
}

#[test]
fn bad_counts_and_settings_are_refused() {
    let (_cluster, mut client) = start();
    check(&mut client, SETTINGS);
}

#[test]
fn nothing_commits_before_a_syntax_error_in_its_query_string() {
    let (_cluster, mut client) = start();
    check_later_mistakes(&mut client);
    let either = "BEGIN; COMMIT; SELECT now() AT TIME ZONE 'UTC' WHERE false;
        SET meshrow.dialect = sqlite; SELECT `id` FROM t";
    assert_eq!(answer(&mut client, either), "1");
}

#[test]
fn one_word_of_sqlites_does_not_make_like_ignore_case() {
    let (_cluster, mut client) = start();
    for (sql, expected) in [
        ("SELECT count(*) FROM t WHERE word LIKE 'A%' AND ifnull(id, 0) = 1", "42883"),
        ("DELETE FROM t WHERE id AND word NOT LIKE '%' || 'A'", "42804"),
        ("SELECT count(*) FROM sqlite_schema WHERE name LIKE 'P'", "42P01"),
        ("SET meshrow.dialect = sqlite; SELECT id FROM t WHERE word LIKE 'A%'", "1"),
    ] {
        assert_eq!(answer(&mut client, sql), expected, "{sql}");
    }
}

/// PostgreSQL has no such views, but its clients expect a comparison to give a boolean.
#[test]
fn booleans_and_times_have_their_types_in_a_view_that_only_sqlite_can_read() {
    let (_cluster, mut client) = start();
    let view =
        "CREATE VIEW w AS SELECT id > 0 AS ok, (word GLOB 'b*'), CASE WHEN id > 0 THEN 1 END,
        id & 1, datetime('2027-01-05 12:00') AS at FROM t LIMIT 0, 9";
    client.simple(&in_sqlite(view)).unwrap();
    assert_eq!(answer(&mut client, "SELECT * FROM w"), "t|f|1|1|2027-01-05 12:00:00");
    assert_eq!(answer(&mut client, "SELECT at < '2027-01-05T08:00Z' FROM w"), "f");
}

#[tokio::test]
async fn copy_reads_a_character_as_postgresql_does_or_refuses_it() {
    let (cluster, _) = start();
    let client = cluster.connect("n0").await;
    for (encoding, bytes, expected) in [
        ("koi8-u", &b"\xae\xbe\xa4"[..], "╝╬є"),
        ("big5", b"\xa4\xa1\x45", "丑E"),
        ("big5", b"\xa4\xa1\xa1\x45", "0A000"),
        ("gb18030", b"\xa3\xa0", "0A000"),
    ] {
        let copy = format!("COPY p (a) FROM STDIN (ENCODING '{encoding}')");
        client.batch_execute("DELETE FROM p").await.unwrap();
        let mut sink = std::pin::pin!(client.copy_in(&copy).await.unwrap());
        for byte in bytes.chunks(1) {
            sink.send(byte).await.unwrap();
        }
        let got = match sink.finish().await {
            Ok(_) => text(&client, "SELECT a FROM p").await,
            failure => state(failure),
        };
        assert_eq!(got, expected, "{encoding}");
    }
}

#[test]
fn a_statement_that_would_take_long_to_prepare_is_refused() {
    let (_cluster, mut client) = start();
    let nest = |open: &str| format!("{}1{}", open.repeat(60_000), ")".repeat(60_000));
    for sql in [
        format!("SELECT 1 FROM pg_class WHERE {}", nest("1 = ANY (")),
        format!("SELECT {}", nest("date(")),
    ] {
        assert_eq!(answer(&mut client, &sql), "54000");
    }
}

#[test]
fn an_operator_needs_no_space_before_a_sign_or_a_parameter() {
    let (_cluster, mut client) = start();
    check(&mut client, SPACES);
    let found = client.extended("SELECT ARRAY['a']<@$1", &[(0, "{a,b}".to_owned())], false);
    assert_eq!(found.unwrap().rows, [[Some("t".to_owned())]]);
}

#[test]
fn a_distinct_list_of_floats_is_refused_since_zero_has_two_spellings() {
    let sql = "SELECT array_agg(DISTINCT x) FROM (VALUES ('0'::float8), ('-0'::float8)) v (x)";
    assert_eq!(answer(&mut start().1, sql), "0A000");
}

#[test]
fn an_unnamed_check_keeps_its_first_name() {
    check(&mut start().1, CHECK_NAMES);
}

#[test]
fn a_view_sends_an_array_constant_as_an_array() {
    let (_cluster, mut client) = start();
    let table =
        "CREATE TABLE a (id int PRIMARY KEY, tags text[]); INSERT INTO a VALUES (1, '{a,b}')";
    client.simple(table).unwrap();
    for value in [
        "coalesce(tags, '{}'::text[])",
        "'{a}'::text[]",
        "nullif(tags, '{}'::text[])",
        "CASE WHEN id = 1 THEN '{c}'::text[] ELSE tags END",
    ] {
        let query = format!("SELECT {value} FROM a");
        let direct = client.simple(&query).unwrap();
        client.simple(&format!("DROP VIEW IF EXISTS w; CREATE VIEW w AS {query}")).unwrap();
        let viewed = client.simple("SELECT * FROM w").unwrap();
        assert_eq!((viewed.columns, viewed.rows), (direct.columns, direct.rows), "{value}");
    }
}

#[test]
fn every_aggregate_finds_distinct_values_by_the_columns_collation() {
    let (_cluster, mut client) = start();
    let table = "CREATE TABLE s (id INT PRIMARY KEY, n TEXT COLLATE NOCASE);
        INSERT INTO s VALUES (1, 'a'), (2, 'A'), (3, 'B'), (4, NULL)";
    client.simple(&in_sqlite(table)).unwrap();
    for (call, expected) in [
        ("count(DISTINCT n)", "2"),
        ("string_agg(DISTINCT n, '')", "aB"),
        ("array_agg(DISTINCT n)", "{a,B,NULL}"),
        ("array_agg(DISTINCT n::text ORDER BY n::text DESC)", "{NULL,B,a}"),
        ("json_agg(DISTINCT n)", r#"[\"a\", \"B\", null]"#),
        ("jsonb_agg(DISTINCT n)", r#"[\"a\", \"B\", null]"#),
        ("json_agg(DISTINCT n) FILTER (WHERE id = 0) IS NULL", "t"),
    ] {
        for source in ["s", "(SELECT * FROM s) q"] {
            let sql = format!("SELECT {call} FROM {source}");
            // Either spelling may stand for both.
            assert_eq!(answer(&mut client, &sql).replace('A', "a"), expected, "{sql}");
        }
    }
}

#[test]
fn a_type_that_is_stored_as_its_text_can_become_text() {
    check(&mut start().1, TO_TEXT);
}

#[test]
fn known_issue_that_a_number_cannot_become_text() {
    let (_cluster, mut client) = start();
    assert_eq!(answer(&mut client, "ALTER TABLE t ALTER f TYPE text"), "0A000");
}
