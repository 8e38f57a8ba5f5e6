//! Statements with the answers that they must get. The ignored tests check those on a real server.
//!
//! Each line of a script is a statement, and after ` => ` its rows or its SQLSTATE. Without that it
//! must succeed. A line that starts with `!` is only for a node, as where a node refuses.

use crate::Cluster;
use crate::differential::wire::{Client, Postgres};

fn run(script: &str, mut client: Client, is_node: bool) {
    let mut faults = Vec::new();
    let lines = script.lines().filter(|it| !it.is_empty() && !it.starts_with("--"));
    for line in lines.filter(|it| is_node || !it.starts_with('!')) {
        let line = line.trim_start_matches('!');
        let (sql, expected) = line.rsplit_once(" =>").map_or((line, None), |it| (it.0, Some(it.1)));
        let outcome = client.simple(sql);
        let cell = |cell: &Option<String>| cell.clone().unwrap_or("NULL".to_owned());
        let row = |row: &Vec<_>| Vec::from_iter(row.iter().map(cell)).join("|");
        let answer = match &outcome {
            Ok(answer) => Vec::from_iter(answer.rows.iter().map(row)).join(","),
            Err(failure) => failure.state.clone(),
        };
        if expected.map_or(outcome.is_err(), |it| it.trim_start() != answer) {
            faults.push(format!("{line}\n  got {answer} {:?}", outcome.err().map(|it| it.message)));
        }
    }
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

macro_rules! scripts {
    ($($name:ident),*) => {$(
        mod $name {
            use super::*;

            const SCRIPT: &str = include_str!(concat!("scripts/", stringify!($name), ".txt"));

            #[test]
            fn a_node_gives_the_expected_answers() {
                let cluster = Cluster::empty(1, &[]);
                run(SCRIPT, cluster.raw("n0"), true);
            }

            #[test]
            #[ignore = "needs PostgreSQL"]
            fn the_expected_answers_are_those_of_postgresql() {
                let server = Postgres::start();
                run(SCRIPT, server.connect(), false);
            }
        }
    )*};
}

scripts!(
    alterations,
    columns,
    cursors,
    listed,
    mends,
    names,
    numerics,
    settings,
    strings,
    tools,
    types,
    views
);
