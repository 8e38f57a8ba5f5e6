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
    known_issue_that_a_comparison_in_the_catalog_is_cast_to_a_digit:
        ["SELECT (oid > 0)::text FROM pg_namespace"] => "true";
}
