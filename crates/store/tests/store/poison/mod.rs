//! Seeks a write or a schema change that one node accepts and another cannot apply.
//!
//! Nodes write under whatever part of the agreed schema they have, and hear from each other only
//! now and then. Each has a twin that gets the same history, but the node's own writes only as
//! effects. Nothing may fail to apply, each twin must equal its node, and in the end all are equal.

mod sql;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use fastrand::Rng;
use meshrow_schema::{Catalog, plan, plan_unjudged};
use meshrow_store::{Error, Feed, Limits, Rehearsals, Request, Script, Seen, Step, digest};

use crate::node::{Node, Txn, fleet, seeds, statements};
use crate::pitfalls::line;

const NODES: usize = 3;
const STEPS: usize = 120;

struct World {
    rng: Rng,
    /// Whether schema changes must pass today's rules.
    is_judged: bool,
    /// Each node, and its twin.
    nodes: [[Node; 2]; NODES],
    /// An empty database that has every agreed change.
    agreed: Node,
    changes: Vec<Vec<u8>>,
    /// How many of the changes each node has.
    schemas: [usize; NODES],
    /// Each with the number of changes that its origin had.
    txns: Vec<(Txn, usize)>,
    held: [BTreeSet<usize>; NODES],
    /// What happened, for the reader of a failure.
    history: Vec<String>,
}

impl Drop for World {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("{}", self.history.join("\n"));
        }
    }
}

impl World {
    fn new(seed: u64, is_judged: bool) -> Self {
        const FIRST: &str = "CREATE TABLE first (k PRIMARY KEY); DROP TABLE first";
        let ([a, b, c], [x, y, z], [agreed]) = (fleet(FIRST), fleet(FIRST), fleet(FIRST));
        Self {
            rng: Rng::with_seed(seed),
            is_judged,
            nodes: [[a, x], [b, y], [c, z]],
            agreed,
            changes: Vec::new(),
            schemas: [0; NODES],
            txns: Vec::new(),
            held: Default::default(),
            history: Vec::new(),
        }
    }

    fn agree(&mut self) -> &'static str {
        let catalog = self.agreed.db.catalog().clone();
        let ddl = [sql::ddl(&mut self.rng, &catalog, self.is_judged)];
        let is_judged = self.is_judged || sql::adds_stored_column(&ddl[0]);
        let change = if is_judged { plan(&catalog, &ddl) } else { plan_unjudged(&catalog, &ddl) };
        let Ok(change) = change else { return "refused DDL" };
        self.history.push(format!(
            "change {}: {:?}",
            self.changes.len(),
            Vec::from_iter(change.statements())
        ));
        self.changes.push(change.encode());
        assert!(self.agreed.batch(|db| db.apply_schema(&change.encode())).unwrap());
        "agreed"
    }

    fn migrate(&mut self, at: usize, to: usize) {
        while self.schemas[at] < to {
            self.history.push(format!("{at} takes change {}", self.schemas[at]));
            for node in &mut self.nodes[at] {
                assert!(node.batch(|db| db.apply_schema(&self.changes[self.schemas[at]])).unwrap());
            }
            self.schemas[at] += 1;
        }
    }

    fn statements(&mut self, catalog: &Catalog) -> Vec<String> {
        let table = |rng: &mut Rng| &catalog.tables[rng.usize(..catalog.tables.len())];
        let statement = |rng: &mut Rng| {
            let table = table(rng);
            sql::dml(rng, table)
        };
        (0..self.rng.usize(1..3)).map(|_| statement(&mut self.rng)).collect()
    }

    /// Rehearses statements in a savepoint, as the PostgreSQL port does, and rolls back to it.
    fn rolled_back(&mut self, at: usize, catalog: &Catalog) -> Vec<Step> {
        let rehearsals =
            Rehearsals::new(&self.nodes[at][0].path(), Feed::default(), Limits::default());
        let (deadline, cancel) = (Instant::now() + Duration::from_secs(600), Arc::default());
        let mut rehearsal = rehearsals.begin(None, &[], deadline, &cancel).unwrap();
        let mut steps = vec![Step::Mark];
        for sql in self.statements(catalog) {
            self.history.push(format!("{at} will roll back: {sql}"));
            let line = line(&sql);
            match rehearsal.run(&line, deadline, &cancel) {
                Ok((_, seen)) => steps.push(Step::Line(line, seen)),
                Err(Error::Client(error)) => {
                    steps.extend(Seen::of_failure(&error).map(|seen| Step::Line(line, seen)));
                    break;
                }
                Err(error) => panic!("{error}"),
            }
        }
        steps.push(Step::Undo);
        steps
    }

    fn write(&mut self, at: usize) -> &'static str {
        self.migrate(at, 1);
        let catalog = self.nodes[at][0].db.catalog().clone();
        if catalog.tables.is_empty() {
            return "idle";
        }
        let steps = (self.rng.u8(..5) == 0).then(|| self.rolled_back(at, &catalog));
        let (sql, has_savepoint) = (self.statements(&catalog), steps.is_some());
        let request = match steps {
            Some(steps) => {
                let new = sql.iter().map(|sql| line(sql)).collect();
                Request::Script(Script { steps: steps.into(), new, ..Script::default() })
            }
            None => Request::Statements(
                statements(&Vec::from_iter(sql.iter().map(String::as_str))).into(),
            ),
        };
        self.history.push(format!("{at} writes {}: {}", self.txns.len(), sql.join("; ")));
        let [node, twin] = &mut self.nodes[at];
        let stamp = node.stamp(self.history.len() as u64);
        let local = match node.batch(|db| db.run_request(&request, stamp, &Limits::default())) {
            Ok(local) => local,
            Err(Error::Client(error)) => {
                self.history.push(format!("    refused: {error}"));
                return "refused DML";
            }
            Err(error) => panic!("{error}"),
        };
        let txn = Txn { stamp, rows: local.rows, deps: local.deps };
        twin.apply(&[&txn]);
        assert_eq!(contents(node), contents(twin), "the origin and its twin");
        self.held[at].insert(self.txns.len());
        self.txns.push((txn, self.schemas[at]));
        if has_savepoint { "written after a savepoint" } else { "written" }
    }

    /// Gives a node these transactions in any order, each after the schema that it was written under.
    fn deliver(&mut self, at: usize, mut numbers: Vec<usize>) -> &'static str {
        numbers.retain(|number| self.held[at].insert(*number));
        self.rng.shuffle(&mut numbers);
        for number in numbers {
            self.migrate(at, self.txns[number].1);
            self.history.push(format!("{at} takes {number}"));
            self.nodes[at].iter_mut().for_each(|node| node.apply(&[&self.txns[number].0]));
        }
        "delivered"
    }

    /// A node catches up by merging another's file, and its twin by the transactions.
    fn absorb(&mut self, at: usize, from: usize) -> &'static str {
        self.migrate(at, self.schemas[from]);
        self.history.push(format!("{at} absorbs {from}"));
        let lacking: Vec<_> = self.held[from].difference(&self.held[at]).copied().collect();
        let txns: Vec<_> = lacking.iter().map(|number| &self.txns[*number].0).collect();
        let [[ours, twin], [theirs, _]] = self.nodes.get_disjoint_mut([at, from]).unwrap();
        ours.absorb(theirs, |stamp| txns.iter().any(|txn| txn.stamp == stamp));
        twin.apply(&txns);
        assert_eq!(contents(ours), contents(twin), "a merged file and its twin");
        self.held[at].extend(lacking);
        "absorbed"
    }

    fn step(&mut self) -> &'static str {
        let at = self.rng.usize(..NODES);
        let other = (at + self.rng.usize(1..NODES)) % NODES;
        match self.rng.u8(..40) {
            _ if self.changes.is_empty() => self.agree(),
            0..7 => self.agree(),
            7..12 => {
                self.migrate(at, self.changes.len());
                "migrated"
            }
            12..16 => self.deliver(at, self.held[other].iter().copied().collect()),
            16 => self.absorb(at, other),
            _ => self.write(at),
        }
    }

    fn warnings(&self) -> impl Iterator<Item = &String> {
        self.nodes.iter().flatten().flat_map(|node| node.db.uncomputable())
    }

    /// Once they are equal, deleting every row must leave the agreed schema in force everywhere.
    fn heal_and_compare(&mut self) {
        for at in 0..NODES {
            self.deliver(at, (0..self.txns.len()).collect());
            self.migrate(at, self.changes.len());
        }
        for node in self.nodes.iter().flatten() {
            assert_eq!(contents(node), contents(&self.nodes[0][0]), "all nodes at the end");
            assert_eq!(node.db.catalog(), self.agreed.db.catalog());
            let check = "PRAGMA integrity_check";
            match node.db.connection().query_row(check, [], |row| row.get::<_, String>(0)) {
                // Without the rules a merge may break a `CHECK`, and a virtual column may raise.
                Ok(verdict) if !self.is_judged && verdict.starts_with("CHECK") => {}
                Ok(verdict) => assert_eq!(verdict, "ok"),
                Err(error) => assert!(!self.is_judged && !error.to_string().contains("disk image")),
            }
        }
        let tables = &self.agreed.db.catalog().tables;
        let sql: Vec<_> = tables.iter().map(|it| format!("DELETE FROM {}", it.name)).collect();
        let txn = self.nodes[0][0].write(1 << 20, &Vec::from_iter(sql.iter().map(String::as_str)));
        self.nodes.iter_mut().flatten().skip(1).for_each(|node| node.apply(&[&txn]));
        for node in self.nodes.iter().flatten() {
            assert_eq!(contents(node), contents(&self.agreed), "all nodes once emptied");
        }
        assert_eq!(self.warnings().next(), None);
    }
}

/// The schema's statements as SQLite has them, and every stored value.
fn contents(node: &Node) -> (String, Vec<Vec<String>>) {
    let rows = |table: &meshrow_schema::Table| {
        let is_stored =
            |it: &&meshrow_schema::Column| it.generated != Some(meshrow_schema::Generated::Virtual);
        let names: Vec<_> =
            table.columns.iter().filter(is_stored).map(|it| it.name.as_str()).collect();
        let mut rows = node.rows(&format!("(SELECT {} FROM {})", names.join(", "), table.name));
        rows.sort();
        rows
    };
    (
        digest(node.db.connection()).unwrap().schema,
        node.db.catalog().tables.iter().map(rows).collect(),
    )
}

fn check_histories(is_judged: bool, paths: &[&str]) {
    let mut reached = BTreeMap::<_, u64>::new();
    for seed in seeds(0..40) {
        let mut world = World::new(seed, is_judged);
        for _ in 0..STEPS {
            *reached.entry(world.step()).or_default() += 1;
            for warning in world.warnings() {
                assert!(!is_judged, "the rules let this through: {warning}");
                let kind = if warning.starts_with("index") { "suspended" } else { "not generated" };
                *reached.entry(kind).or_default() += 1;
            }
        }
        world.heal_and_compare();
    }
    println!("{reached:?}");
    for path in ["agreed", "written", "written after a savepoint", "absorbed"].iter().chain(paths) {
        assert!(reached.contains_key(path), "no step was {path}");
    }
}

#[test]
fn every_node_can_apply_and_compute_whatever_the_rules_accept() {
    check_histories(true, &["refused DDL"]);
}

#[test]
fn nodes_converge_under_schemas_that_the_rules_would_refuse() {
    check_histories(false, &["suspended", "not generated"]);
}
