//! Statements that PostgreSQL rejects though they have an answer, and similar ones that it takes.

use crate::differential::wire::Postgres;
use crate::exact::{Cases, SCHEMA, check, start};

const SPELLINGS: Cases = &[
    ("SELECT 2^-1", "42883"),
    ("SELECT 2^+1", "42883"),
    ("SELECT 2^ -1, 2^(-1)", "0.5|0.5"),
    ("SELECT 1::\"INT4\"", "42704"),
    ("SELECT 1::\"int4\", 1::INT4", "1|1"),
];

const CONSTANTS: Cases = &[
    ("SELECT 1 / 0 WHERE false", "22012"),
    ("SELECT id FROM t WHERE id = 9 AND f > 1 / (2 - 2)", "22012"),
    ("SELECT CASE WHEN id > 0 THEN 1 ELSE 1 / 0 END FROM t", "22012"),
    ("SELECT id FROM t WHERE CASE WHEN id = 9 THEN 1 / 0 END = 1", "22012"),
    ("SELECT coalesce(id, mod(1, 0)) FROM t", "22012"),
    ("SELECT 2147483647 + 1 FROM t LIMIT 0", "22003"),
    ("SELECT 40000::smallint WHERE false", "22003"),
    ("UPDATE t SET f = id + 1 / 0 WHERE id = 9", "22012"),
    ("INSERT INTO t (id) VALUES (2) ON CONFLICT (id) DO UPDATE SET f = 1 / 0", "22012"),
    ("SELECT CASE WHEN 1 = 1 THEN 1 ELSE 1 / 0 END, coalesce(2, 1 / 0)", "1|2"),
    ("SELECT CASE WHEN 0 > 0 THEN 1 / 0 ELSE id END FROM t", "1"),
    ("SELECT CASE WHEN id = NULL THEN 1 / 0 ELSE id END FROM t", "1"),
    ("SELECT CASE WHEN id > 0 AND false THEN 1 / 0 ELSE id END FROM t", "1"),
    ("SELECT CASE 1 WHEN 2 THEN 1 / 0 ELSE id END FROM t", "1"),
    ("SELECT CASE WHEN a = 1 THEN 1 ELSE 1 / 0 END FROM (SELECT 1 AS a) q", "1"),
    ("CREATE VIEW w AS SELECT 1 AS a; SELECT CASE WHEN a = 1 THEN 1 ELSE 1 / 0 END FROM w", "1"),
    ("CREATE VIEW w AS SELECT id FROM t; SELECT 1 / 0 FROM w WHERE id = 9", "22012"),
    ("CREATE VIEW w AS SELECT 1 AS a; SELECT coalesce(a, 1 / 0) FROM w", "1"),
    ("CREATE VIEW w AS SELECT 1 AS a; SELECT a FROM w WHERE a = 1 OR 1 / 0 = 1", "1"),
    ("SELECT count(*) FROM t WHERE 1 = 0 AND 1 / 0 = id", "0"),
    ("SELECT EXISTS (SELECT 1 / 0 FROM t)", "t"),
    ("WITH unused AS (SELECT 1 / 0) SELECT 60 * 60", "3600"),
];

#[test]
fn an_operator_or_a_type_that_postgresql_lacks_is_rejected() {
    check(&mut start().1, SPELLINGS);
}

#[test]
fn bad_arithmetic_on_constants_fails_though_no_row_needs_it() {
    check(&mut start().1, CONSTANTS);
}

#[tokio::test]
async fn a_null_parameter_spares_the_arithmetic_in_its_branch_of_a_case() {
    let (_cluster, client) = crate::Cluster::start(1).await;
    client.batch_execute(SCHEMA).await.unwrap();
    for branch in ["WHEN id = $1", "WHEN NOT (id + $1 > 0)", "id + $1 WHEN id"] {
        let sql = format!("SELECT CASE {branch} THEN 1 / 0 ELSE id END FROM t");
        let row = client.query_one(&sql, &[&None::<i64>]).await.expect(&sql);
        assert_eq!(row.get::<_, i64>(0), 1, "{sql}");
    }
    let sql = "SELECT CASE WHEN id = $1 THEN 1 / 0 ELSE id END FROM t";
    assert_eq!(crate::state(client.query(sql, &[&1_i64]).await.map(drop)), "22012");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn the_expected_rejections_are_those_of_postgresql() {
    let server = Postgres::start();
    let mut client = server.connect();
    client.simple(SCHEMA).unwrap();
    [SPELLINGS, CONSTANTS].into_iter().for_each(|cases| check(&mut client, cases));
}

#[test]
#[should_panic(expected = "a row that is left out failed the query")]
fn known_issue_that_text_is_made_a_time_before_a_later_join_leaves_its_row_out() {
    let (_cluster, mut client) = start();
    let times = "CREATE TABLE e (at timestamp PRIMARY KEY); INSERT INTO e VALUES ('2027-01-05')";
    client.simple(times).unwrap();
    let query = "SELECT 1 FROM e CROSS JOIN t CROSS JOIN p WHERE at > word AND n = id";
    client.simple(&crate::in_sqlite(query)).expect("a row that is left out failed the query");
}
