//! Statements that get another answer than PostgreSQL's, with no error to say so. Each test is
//! expected to fail. The ignored one checks the expected answers against a real server.

use futures_util::SinkExt;

use crate::Cluster;
use crate::differential::wire::{Client, Postgres};

const SCHEMA: &str = "
    CREATE TABLE t (id integer PRIMARY KEY, r real, c char(3), f float8, word text);
    INSERT INTO t VALUES (1, 0.1, 'abc', NULL, 'Word')";

/// Each of the `steps` is a query string, which a second session sends if it starts with `2:`.
/// The answer is the last one's first value, or its SQLSTATE.
fn check(connect: impl Fn() -> Client, steps: &[&str], expected: &str) {
    let mut clients = [connect(), connect()];
    clients[0].simple(SCHEMA).unwrap();
    let mut answer = String::new();
    for step in steps {
        let (at, sql) = step.strip_prefix("2:").map_or((0, *step), |sql| (1, sql));
        answer = match clients[at].simple(sql) {
            Ok(answer) => answer.rows.into_iter().flatten().flatten().next().unwrap_or_default(),
            Err(failure) => failure.state,
        };
    }
    assert_eq!(answer, expected, "PostgreSQL answers otherwise: {steps:?}");
}

macro_rules! known_issues {
    ($($name:ident: $steps:expr => $expected:expr;)*) => {
        $(
            #[test]
            #[should_panic(expected = "PostgreSQL answers otherwise")]
            fn $name() {
                let cluster = Cluster::empty(1, &[]);
                check(|| cluster.raw("n0"), &$steps, $expected);
            }
        )*

        #[test]
        #[ignore = "needs PostgreSQL"]
        fn the_expected_answers_are_those_of_postgresql() {
            let server = Postgres::start();
            $(
                check(|| server.connect(), &$steps, $expected);
                server.connect().simple("DROP TABLE t CASCADE").unwrap();
            )*
        }
    };
}

known_issues! {
    known_issue_that_an_upsert_may_meet_a_row_twice:
        ["INSERT INTO t (id) VALUES (2), (2) ON CONFLICT (id) DO UPDATE SET f = 1"] => "21000";
    known_issue_that_a_real_has_double_precision:
        ["SELECT count(*) FROM t WHERE r = 0.1"] => "0";
    known_issue_that_the_spaces_of_a_char_count:
        ["SELECT count(*) FROM t WHERE c = 'abc '"] => "1";
    known_issue_that_an_integer_holds_64_bits:
        ["INSERT INTO t (id) VALUES (3000000000)"] => "22003";
    known_issue_that_one_word_of_sqlites_changes_the_whole_statement:
        ["SELECT count(*) FROM t WHERE word LIKE 'w%' AND ifnull(id, 0) = 1"] => "42883";
    known_issue_that_a_negative_limit_is_no_limit:
        ["SELECT id FROM t LIMIT -1"] => "2201W";
    known_issue_that_lock_timeout_does_nothing:
        ["BEGIN; UPDATE t SET f = 1", "2:SET lock_timeout = 10; UPDATE t SET f = 2"] => "55P03";
    known_issue_that_synchronous_commit_takes_any_value:
        ["SET synchronous_commit = nonsense"] => "22023";
    known_issue_that_a_view_divides_by_zero:
        ["CREATE VIEW v AS SELECT id / (id - 1) AS q FROM t", "SELECT q FROM v"] => "22012";
    known_issue_that_a_view_overflows:
        ["CREATE VIEW v AS SELECT id + 9223372036854775807 AS n FROM t", "SELECT n FROM v"] => "22003";
    known_issue_that_a_view_computes_floats_for_decimals:
        ["CREATE VIEW v AS SELECT id * 0.1 + 0.2 AS n FROM t", "SELECT n FROM v"] => "0.3";
    known_issue_that_a_view_may_cut_a_quotient_of_a_subquerys_column:
        [
            "CREATE VIEW v AS SELECT (x + 2) / 2 AS h FROM (SELECT coalesce(f, 1) AS x FROM t) q",
            "SELECT h FROM v",
        ] => "1.5";
    known_issue_that_a_commit_comes_before_a_later_syntax_error:
        ["BEGIN; DELETE FROM t; COMMIT; SELEC 1", "SELECT count(*) FROM t"] => "1";
}

/// PostgreSQL has no such views, but its clients expect a comparison to give a boolean.
#[test]
#[should_panic(expected = "PostgreSQL answers otherwise")]
fn known_issue_that_a_boolean_has_no_type_in_a_view_that_only_sqlite_can_read() {
    let cluster = Cluster::empty(1, &[]);
    let view = "CREATE VIEW v AS SELECT id > 0 AS ok FROM t LIMIT 0, 9";
    check(|| cluster.raw("n0"), &[view, "SELECT ok FROM v"], "t");
}

#[test]
#[should_panic(expected = "PostgreSQL answers otherwise")]
fn known_issue_that_a_time_from_a_function_of_sqlites_is_text() {
    let cluster = Cluster::empty(1, &[]);
    let view = "CREATE VIEW v AS SELECT datetime('2027-01-05 12:00') AS at";
    check(|| cluster.raw("n0"), &[view, "SELECT at < '2027-01-05T08:00Z' FROM v"], "f");
}

#[tokio::test]
#[should_panic(expected = "PostgreSQL answers otherwise")]
async fn known_issue_that_copy_reads_two_characters_of_koi8_u_otherwise() {
    let cluster = Cluster::empty(1, &[]);
    let client = cluster.connect("n0").await;
    client.batch_execute(SCHEMA).await.unwrap();
    let copy = "COPY t (id, word) FROM STDIN (ENCODING 'koi8-u')";
    let mut sink = std::pin::pin!(client.copy_in(copy).await.unwrap());
    sink.send(&b"2\t\xae\xbe\n"[..]).await.unwrap();
    sink.finish().await.unwrap();
    let word = crate::text(&client, "SELECT word FROM t WHERE id = 2").await;
    assert_eq!(word, "╝╬", "PostgreSQL answers otherwise");
}
