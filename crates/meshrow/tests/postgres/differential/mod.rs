//! Sends the same random statements to PostgreSQL and to a node, from two sessions.
//!
//! `MESHROW_STATEMENTS` sets how many, and `TEST_SEEDS` which.

mod grammar;
mod schemas;
mod statements;
pub mod wire;

use std::collections::BTreeMap;

use fastrand::Rng;

use self::grammar::{SCHEMA, ZONES};
use self::statements::Statement;
use self::wire::{Answer, Client, Outcome, Postgres};
use crate::Cluster;

const CONFLICT: &str = "40001";
/// The types `character` and `character varying` and their arrays, and what a node sends for each.
const SENT_AS_TEXT: [(u32, u32); 4] = [(1042, 25), (1043, 25), (1014, 1009), (1015, 1009)];
const UNSUPPORTED: &str = "0A000";

/// One session on each server.
struct Pair {
    real: Client,
    node: Client,
    in_transaction: bool,
}

#[derive(Default)]
struct Tally {
    counts: BTreeMap<&'static str, usize>,
    faults: Vec<String>,
}

fn send(client: &mut Client, statement: &Statement, binary: bool) -> Outcome {
    let mut outcome = match &statement.parameters {
        Some(parameters) => client.extended(&statement.sql, parameters, binary),
        None => client.simple(&statement.sql),
    };
    if let Ok(answer) = &mut outcome {
        for (at, (_, oid)) in answer.columns.iter_mut().enumerate() {
            let Some(&(own, sent)) = SENT_AS_TEXT.iter().find(|it| it.0 == *oid) else { continue };
            *oid = sent;
            // A binary array starts with the OID of its elements.
            let shown = |oid: u32| oid.to_be_bytes().escape_ascii().to_string();
            for cell in answer.rows.iter_mut().flat_map(|row| &mut row[at]).filter(|_| sent == 1009)
            {
                *cell = cell.replacen(&shown(if own == 1014 { 1042 } else { 1043 }), &shown(25), 1);
            }
        }
        if !statement.is_ordered {
            answer.rows.sort();
        }
    }
    outcome
}

fn count_and_seed() -> (u64, u64) {
    let count = std::env::var("MESHROW_STATEMENTS").map_or(4000, |it| it.parse().unwrap());
    (count, meshrow_seeds::seed(1))
}

fn has_state(outcome: &Outcome, state: &str) -> bool {
    outcome.as_ref().is_err_and(|failure| failure.state.starts_with(state))
}

impl Pair {
    fn both(&mut self, sql: &str) {
        self.real.simple(sql).unwrap();
        self.node.simple(sql).unwrap_or_else(|failure| panic!("{sql}: {failure:?}"));
    }

    fn end(&mut self, commits: bool) {
        let outcome = self.node.simple(if commits { "COMMIT" } else { "ROLLBACK" });
        assert!(outcome.is_ok() || has_state(&outcome, CONFLICT), "{outcome:?}");
        self.real.simple(if commits && outcome.is_ok() { "COMMIT" } else { "ROLLBACK" }).unwrap();
        self.in_transaction = false;
    }

    /// A statement has its effect on both servers, or on neither.
    fn run(&mut self, statement: &Statement, binary: bool) -> (Outcome, Outcome) {
        if self.in_transaction {
            self.both("SAVEPOINT s");
        } else {
            self.real.simple("BEGIN").unwrap();
        }
        let real = send(&mut self.real, statement, binary);
        assert!(!has_state(&real, "55P03"), "the sessions share a row: {}", statement.sql);
        let is_trial = !self.in_transaction && real.is_err() && statement.writes;
        if is_trial {
            self.node.simple("BEGIN").unwrap();
        }
        let node = send(&mut self.node, statement, binary);
        match (self.in_transaction, real.is_ok() && node.is_ok()) {
            (true, _) if has_state(&node, CONFLICT) => self.end(false),
            (true, true) => self.both("RELEASE s"),
            (true, false) => self.both("ROLLBACK TO s; RELEASE s"),
            (false, true) => drop(self.real.simple("COMMIT").unwrap()),
            (false, false) => self.end(false),
        }
        (real, node)
    }
}

impl Tally {
    fn judge(&mut self, statement: &Statement, real: Outcome, node: Outcome) {
        let verdict = match (&real, &node) {
            (Ok(real), Ok(node)) if real == node && statement.is_listed => "listed, the same",
            (Ok(real), Ok(node)) if real == node => "not listed, the same",
            (Ok(_), _) if has_state(&node, UNSUPPORTED) && !statement.is_listed => {
                "not listed, refused"
            }
            // The manual leaves this value out of the list, and only the rows can tell that it is one.
            (Ok(_), Err(it)) if it.message.starts_with("storing the bare number") => {
                "a bare JSON number"
            }
            (Ok(_), _) if has_state(&node, CONFLICT) => "a conflict with the other session",
            (Err(_), Err(_)) => "an error on both",
            _ => {
                let show = |outcome: &Outcome| match outcome {
                    Ok(answer) => format!("{:?} {:?}", answer.columns, answer.rows),
                    Err(failure) => format!("{} {}", failure.state, failure.message),
                };
                let Statement { sql, parameters, .. } = statement;
                let (real, node) = (show(&real), show(&node));
                self.faults
                    .push(format!("{sql}\n  with {parameters:?}\n  real {real}\n  node {node}"));
                "different"
            }
        };
        *self.counts.entry(verdict).or_default() += 1;
    }
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_statement_gets_the_answer_of_postgresql_or_a_refusal() {
    let (count, seed) = count_and_seed();
    let (postgres, cluster) = (Postgres::start(), Cluster::empty(1, &[]));
    let node = || Client::of_node(&cluster.url("n0"));
    let mut pairs =
        [(); 2].map(|()| Pair { real: postgres.connect(), node: node(), in_transaction: false });
    pairs[0].both(SCHEMA);
    let (mut rng, mut tally) = (Rng::with_seed(seed), Tally::default());
    for step in 0..count {
        let session = rng.usize(..2);
        let pair = &mut pairs[session];
        // All is drawn first, so that the statements do not depend on when a conflict comes.
        let (commits, zone) = (rng.u8(..4) > 0, rng.choice(ZONES).unwrap());
        match rng.u8(..40) {
            0..4 if pair.in_transaction => pair.end(commits),
            0..2 => {
                pair.both("BEGIN");
                pair.in_transaction = true;
            }
            2 => pair.both(&format!("SET TIME ZONE {zone}")),
            _ => {}
        }
        let statement = statements::statement(&mut rng, session, step < 40);
        let (real, node) = pair.run(&statement, rng.bool());
        tally.judge(&statement, real, node);
        if statement.writes {
            let written = statement.sql;
            let sql = "SELECT *, 'a' FROM a UNION ALL SELECT *, 'o' FROM o".to_owned();
            let all =
                Statement { sql, parameters: None, writes: false, is_ordered: false, ..statement };
            // Only one session looks, so that a transaction often goes on without seeing its rows.
            let (real, node) = pairs[rng.usize(..2)].run(&all, false);
            if let (Ok(real), Ok(node)) = (&real, &node) {
                let stray = |of: &Answer, not: &Answer| {
                    format!(
                        "{:?}",
                        Vec::from_iter(of.rows.iter().filter(|it| !not.rows.contains(it)))
                    )
                };
                assert!(
                    real == node,
                    "after {written}\n{}\n{}",
                    stray(real, node),
                    stray(node, real)
                );
            } else {
                assert!(has_state(&node, CONFLICT), "after {written}: {node:?}");
            }
        }
    }
    println!("seed {seed}: {:#?}", tally.counts);
    assert!(tally.faults.is_empty(), "{}", tally.faults.join("\n"));
    assert!(tally.counts["listed, the same"] > count as usize / 2);
    assert!(tally.counts["not listed, refused"] > count as usize / 50);
}

/// A view is SQLite's to run, so one that is accepted must be one that both read alike.
#[test]
#[ignore = "needs PostgreSQL"]
fn a_view_gives_the_rows_of_postgresql_or_is_refused() {
    let (count, seed) = count_and_seed();
    let (postgres, cluster) = (Postgres::start(), Cluster::empty(1, &[]));
    let mut pair =
        Pair { real: postgres.connect(), node: cluster.raw("n0"), in_transaction: false };
    pair.both(SCHEMA);
    let (mut rng, mut faults, mut accepted) = (Rng::with_seed(seed), Vec::new(), 0);
    for step in 0..count {
        let statement = statements::statement(&mut rng, 0, step < 40);
        if step < 40 {
            drop(pair.run(&statement, false));
        } else if !statement.writes && statement.parameters.is_none() {
            let sql = format!("BEGIN; CREATE VIEW w AS {}; SELECT * FROM w", statement.sql);
            let rows = |client: &mut Client| {
                let mut rows = client.simple(&sql).map(|answer| answer.rows);
                client.simple("ROLLBACK").unwrap();
                rows.iter_mut().for_each(|rows| rows.sort());
                rows
            };
            if let (real, Ok(node)) = (rows(&mut pair.real), rows(&mut pair.node)) {
                accepted += 1;
                let Ok(real) = real else {
                    faults.push(format!("{}\n  only PostgreSQL fails: {real:?}", statement.sql));
                    continue;
                };
                let pairs = real.iter().zip(&node).find(|(real, node)| real != node);
                if real != node {
                    faults.push(format!("{}\n  {pairs:?}", statement.sql));
                }
            }
        }
    }
    assert!(faults.is_empty(), "of {accepted}:\n{}", faults.join("\n"));
    assert!(accepted > count / 100);
}
