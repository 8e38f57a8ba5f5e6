//! Statements that get another answer than PostgreSQL's, with no error to say so. Each known issue
//! is expected to fail. The ignored one checks the expected answers against a real server.

use crate::Cluster;
use crate::differential::wire::{Client, Postgres};

const SCHEMA: &str = "
    CREATE TABLE t (id integer PRIMARY KEY, r real);
    INSERT INTO t VALUES (1, 0.1)";

/// The answer is the first value of the last of the `steps`, or its SQLSTATE.
fn check(mut client: Client, steps: &[&str], expected: &str) {
    client.simple(SCHEMA).unwrap();
    let mut answer = String::new();
    for sql in steps {
        answer = match client.simple(sql) {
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
                check(cluster.raw("n0"), &$steps, $expected);
            }
        )*

        #[test]
        #[ignore = "needs PostgreSQL"]
        fn the_expected_answers_are_those_of_postgresql() {
            let server = Postgres::start();
            $(
                check(server.connect(), &$steps, $expected);
                server.connect().simple("DROP TABLE t CASCADE").unwrap();
            )*
        }
    };
}

known_issues! {
    known_issue_that_a_real_has_double_precision:
        ["SELECT count(*) FROM t WHERE r = 0.1"] => "0";
    known_issue_that_an_integer_holds_64_bits:
        ["INSERT INTO t (id) VALUES (3000000000)"] => "22003";
    known_issue_that_an_inet_key_from_sqlites_dialect_is_compared_as_text:
        [
            "SET meshrow.dialect = sqlite",
            "CREATE TABLE hosts (k inet PRIMARY KEY)",
            "RESET meshrow.dialect",
            "INSERT INTO hosts VALUES ('10.0.0.1'), ('10.0.0.1/32')",
        ] => "23505";
    known_issue_that_a_later_with_query_hides_a_table_in_a_view:
        [
            "CREATE VIEW hidden AS WITH w AS (SELECT id FROM t), t AS (SELECT 9 AS id) SELECT id FROM w",
            "SELECT id FROM hidden",
        ] => "1";
    known_issue_that_a_views_column_is_named_after_its_text:
        ["CREATE VIEW v AS SELECT count(*) FROM t", "SELECT count FROM v"] => "1";
    known_issue_that_a_views_column_follows_a_rename:
        ["CREATE VIEW v AS SELECT id FROM t", "ALTER TABLE t RENAME id TO k", "SELECT id FROM v"] => "1";
    known_issue_that_a_tables_name_keeps_its_capitals:
        [
            "CREATE TABLE Users (k int PRIMARY KEY)",
            "SELECT count(*) FROM pg_tables WHERE tablename = 'users'",
        ] => "1";
    known_issue_that_a_computed_default_has_sqlites_clock:
        [
            "CREATE TABLE stamps (k int PRIMARY KEY, at text DEFAULT CURRENT_TIMESTAMP)",
            "SET TIME ZONE 'Asia/Tokyo'",
            "INSERT INTO stamps (k) VALUES (1) RETURNING at::timestamptz = now()",
        ] => "t";
    known_issue_that_a_generated_value_ignores_its_length:
        [
            "CREATE TABLE codes (k text PRIMARY KEY, c varchar(3) GENERATED ALWAYS AS (k || 'x') STORED)",
            "INSERT INTO codes (k) VALUES ('abc')",
        ] => "22001";
    known_issue_that_a_generated_integer_overflows_into_a_float:
        [
            "CREATE TABLE sizes (k bigint PRIMARY KEY, bytes bigint GENERATED ALWAYS AS (k * 4096) STORED)",
            "INSERT INTO sizes (k) VALUES (9000000000000000000)",
        ] => "22003";
    known_issue_that_a_comparison_in_the_catalog_is_cast_to_a_digit:
        ["SELECT (oid > 0)::text FROM pg_namespace"] => "true";
    known_issue_that_one_word_of_sqlites_makes_null_of_a_division_by_zero:
        ["SELECT ifnull(id, 0) / 0 FROM t"] => "42883";
}
