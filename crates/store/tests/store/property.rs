//! Random SQL on several stores, with any delivery order, duplicates, pruning, restarts, schema
//! changes and merges of whole files.
//!
//! After each step a store must equal plain SQLite replaying the effects that it holds by the
//! manual's rule, and each local transaction must do just what plain SQLite does with the same SQL.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::rows::{Effect, Op, Value, oracle};
use meshrow_schema::{Catalog, Table};
use meshrow_store::{Judge, Limits, Merge, bound};
use rusqlite::Connection;

use crate::node::{Node, Txn, fleet, rows, seeds, statements};

const SCHEMA: &str = "
    CREATE TABLE loose (k PRIMARY KEY, a, b NOT NULL DEFAULT 5, c REAL);
    CREATE TABLE named (a TEXT, k TEXT COLLATE NOCASE PRIMARY KEY, twice AS (a || a),
                        b INTEGER CHECK (b IS NOT 2), both AS (a || b) STORED, c BLOB);
    CREATE INDEX named_by_both ON named (both);
    CREATE TABLE pairs (k TEXT, j INTEGER, a NUMBER, b, c, PRIMARY KEY (j DESC, k COLLATE RTRIM));
    CREATE INDEX pairs_by_a ON pairs (a) WHERE b IS NOT NULL;
    CREATE TABLE members (k, j, PRIMARY KEY (k, j));";
const TABLES: [(&str, &[&str], &[&str]); 4] = [
    ("loose", &["k"], &["a", "b", "c"]),
    ("named", &["k"], &["a", "b", "c"]),
    ("pairs", &["k", "j"], &["a", "b", "c"]),
    ("members", &["k", "j"], &[]),
];
/// Each node takes these in order, when it pleases.
const MIGRATIONS: [&str; 5] = [
    "ALTER TABLE loose DROP COLUMN c",
    "ALTER TABLE loose ADD COLUMN c DEFAULT 7; CREATE INDEX loose_by_a ON loose (a, c)",
    "DROP TABLE members; CREATE TABLE members (k, j, PRIMARY KEY (j, k))",
    "ALTER TABLE pairs RENAME c TO d; ALTER TABLE pairs ADD COLUMN c NOT NULL DEFAULT 'new'",
    "ALTER TABLE named DROP COLUMN c; CREATE INDEX pairs_by_c ON pairs (lower(c))",
];
const KEYS: &[&str] = &["1", "1.0", "'a'", "'A'", "'a '", "x'61'"];
const VALUES: &[&str] =
    &["NULL", "0", "2", "-0.0", "2.5", "'3'", "'text'", "x''", "CAST(x'ff' AS TEXT)", "1 << 62"];

fn pick<'a>(rng: &mut Rng, choices: &[&'a str]) -> &'a str {
    choices[rng.usize(..choices.len())]
}

fn random_value(rng: &mut Rng, column: &str) -> String {
    match column {
        "k" => pick(rng, KEYS).into(),
        "j" => rng.u8(1..3).to_string(),
        _ if rng.bool() => rng.u16(..).to_string(),
        _ => pick(rng, VALUES).into(),
    }
}

fn random_statement(rng: &mut Rng) -> String {
    let (table, key, others) = TABLES[rng.usize(..TABLES.len())];
    let mut columns = key.to_vec();
    columns.extend(others.iter().filter(|_| rng.u8(..4) > 0));
    let mut row = || columns.iter().map(|c| random_value(rng, c)).collect::<Vec<_>>().join(", ");
    let rows = [row(), row(), row()].map(|row| format!("({row})"))[..rng.usize(1..4)].join(", ");
    let mut assigned: Vec<_> = others.iter().copied().filter(|_| rng.bool()).collect();
    if assigned.is_empty() || rng.u8(..8) == 0 {
        assigned.push(pick(rng, key));
    }
    let assignment = |column: &&str| match rng.u8(..6) {
        0 => format!("{column} = {column}"),
        1 => format!("{column} = {column} + 1"),
        _ => format!("{column} = {}", random_value(rng, column)),
    };
    let sets = assigned.iter().map(assignment).collect::<Vec<_>>().join(", ");
    let filter = match rng.u8(..4) {
        0 => String::new(),
        1 => format!("WHERE k IN (SELECT k FROM {})", TABLES[rng.usize(..4)].0),
        _ => format!("WHERE k = {}", pick(rng, KEYS)),
    };
    let or = pick(rng, &["", "OR IGNORE", "OR REPLACE", "OR REPLACE", "OR FAIL", "OR ROLLBACK"]);
    let (columns, returning) = (columns.join(", "), pick(rng, &["", "", "RETURNING *"]));
    let insert = format!("INSERT {or} INTO {table} ({columns})");
    match rng.u8(..10) {
        0..2 => format!("{insert} VALUES {rows} {returning}"),
        2..4 => format!("{insert} VALUES {rows} ON CONFLICT DO UPDATE SET {sets} {returning}"),
        4 => format!("{insert} SELECT {columns} FROM {table} {filter}"),
        5..8 => format!("UPDATE {or} {table} SET {sets} {filter} {returning}"),
        _ => format!("DELETE FROM {table} {filter} {returning}"),
    }
}

/// SQLite with the users' tables and nothing of ours.
struct Plain {
    conn: Connection,
    catalog: Catalog,
}

impl Plain {
    fn new(catalog: Catalog) -> Self {
        let conn = Connection::open_in_memory().unwrap();
        conn.set_prepared_statement_cache_capacity(200);
        catalog.statements().for_each(|sql| conn.execute_batch(sql).unwrap());
        Self { conn, catalog }
    }

    fn replay<'a>(&self, history: impl Iterator<Item = (HlcTimestamp, &'a Effect)> + Clone) {
        for (table, ..) in TABLES {
            self.conn.execute(&format!("DELETE FROM {table}"), []).unwrap();
        }
        for mut effect in oracle::to_run(history, |effect| row_of(&self.catalog, effect)).cloned() {
            let Some(table) = self.catalog.table_by_id(effect.table) else { continue };
            effect.cells.retain(|cell| table.column_by_id(cell.0).is_some());
            if effect.op == Op::Update && effect.cells.is_empty() {
                continue;
            }
            let sql = effect_sql(table, &effect);
            let values = effect.cells.iter().map(|cell| &cell.1).chain(&effect.key).map(bound);
            self.conn
                .prepare_cached(&sql)
                .unwrap()
                .execute(rusqlite::params_from_iter(values))
                .unwrap();
        }
    }

    /// Says whether the transaction committed.
    fn run(&self, sql: &[&str]) -> bool {
        self.conn.execute_batch("BEGIN").unwrap();
        let run = |sql: &&str| self.conn.prepare(sql)?.query([])?.next().map(drop);
        let committed = sql.iter().try_for_each(run).is_ok();
        if !self.conn.is_autocommit() {
            self.conn.execute_batch(if committed { "COMMIT" } else { "ROLLBACK" }).unwrap();
        }
        committed
    }

    fn assert_equals(&self, node: &Node, what: impl std::fmt::Debug) {
        for (table, ..) in TABLES {
            assert_eq!(node.rows(table), rows(&self.conn, table), "{table} after {what:?}");
        }
    }
}

/// Equal for effects whose keys SQLite finds equal.
fn row_of(catalog: &Catalog, effect: &Effect) -> (u32, Vec<Value>) {
    let parts = catalog.table_by_id(effect.table).into_iter().flat_map(|table| &table.key);
    let fold = |(part, value): (&meshrow_schema::KeyPart, &Value)| match value {
        Value::Real(real) if real.fract() == 0.0 => Value::Integer(*real as i64),
        Value::Text(text) => Value::Text(match part.collation.as_str() {
            "NOCASE" => text.to_ascii_lowercase(),
            "RTRIM" => text.trim_ascii_end().to_vec(),
            _ => text.clone(),
        }),
        other => other.clone(),
    };
    (effect.table, parts.zip(&effect.key).map(fold).collect())
}

fn effect_sql(table: &Table, effect: &Effect) -> String {
    let name = |id| table.column_by_id(id).unwrap().name.as_str();
    let cells: Vec<_> = effect.cells.iter().map(|cell| name(cell.0)).collect();
    let key = table
        .key
        .iter()
        .map(|part| format!("{} = ? COLLATE {}", name(part.column), part.collation));
    let filter = key.collect::<Vec<_>>().join(" AND ");
    match effect.op {
        Op::Insert => {
            let all = [cells, table.key.iter().map(|part| name(part.column)).collect()].concat();
            let marks = vec!["?"; all.len()].join(", ");
            format!("REPLACE INTO {} ({}) VALUES ({marks})", table.name, all.join(", "))
        }
        Op::Update => {
            format!("UPDATE {} SET {} = ? WHERE {filter}", table.name, cells.join(" = ?, "))
        }
        Op::Delete => format!("DELETE FROM {} WHERE {filter}", table.name),
    }
}

const NODES: usize = 3;

struct World {
    rng: Rng,
    nodes: [Node; NODES],
    /// One for each schema so far.
    plains: Vec<Plain>,
    /// How many migrations each node has taken, and had when each transaction was written.
    schemas: [usize; NODES],
    written_under: BTreeMap<HlcTimestamp, usize>,
    txns: BTreeMap<HlcTimestamp, Txn>,
    /// Each one's effects, saying what their node knew by the oracle.
    truth: BTreeMap<HlcTimestamp, Vec<Effect>>,
    /// What each one's node held.
    pasts: BTreeMap<HlcTimestamp, BTreeSet<HlcTimestamp>>,
    /// Until there are this many, transactions are of format 1.
    upgrade_at: usize,
    held: [BTreeSet<HlcTimestamp>; NODES],
    clocks: [u64; NODES],
    pruned: [u64; NODES],
    /// Whether deliveries wait as the protocol makes them. The rule itself needs no order.
    causal: bool,
}

impl World {
    fn new(seed: u64) -> Self {
        let nodes = fleet(SCHEMA);
        let mut rng = Rng::with_seed(seed);
        Self {
            plains: vec![Plain::new(Catalog::clone(nodes[0].db.catalog()))],
            schemas: [0; NODES],
            written_under: BTreeMap::new(),
            nodes,
            txns: BTreeMap::new(),
            truth: BTreeMap::new(),
            pasts: BTreeMap::new(),
            upgrade_at: [0, 0, 20][rng.usize(..3)],
            held: Default::default(),
            clocks: std::array::from_fn(|_| rng.u64(..20)),
            pruned: [0; NODES],
            causal: rng.bool(),
            rng,
        }
    }

    fn plain(&self, at: usize) -> &Plain {
        &self.plains[self.schemas[at]]
    }

    fn migrate(&mut self, at: usize) -> &'static str {
        let Some(ddl) = MIGRATIONS.get(self.schemas[at]) else { return "idle" };
        self.nodes[at].migrate(ddl);
        self.schemas[at] += 1;
        if self.schemas[at] == self.plains.len() {
            self.plains.push(Plain::new(Catalog::clone(self.nodes[at].db.catalog())));
        }
        "migrated"
    }

    fn history(&self, at: usize) -> impl Iterator<Item = (HlcTimestamp, &Effect)> + Clone {
        self.held[at].iter().flat_map(|stamp| self.truth[stamp].iter().map(|it| (*stamp, it)))
    }

    /// Works out what a node knew when it made these effects, whatever they say.
    fn true_effects(&self, at: usize, txn: &Txn, is_causal: bool) -> Vec<Effect> {
        let (row, mut effects) = (|it: &_| row_of(&self.plain(at).catalog, it), Vec::new());
        for effect in txn.effects() {
            let held = self.history(at).chain(effects.iter().map(|it| (txn.stamp, it)));
            let held = held.filter(|(_, it)| it.table == effect.table && row(it) == row(&effect));
            let knew =
                Some(oracle::knew(txn.stamp, held)).filter(|_| is_causal).unwrap_or_default();
            effects.push(Effect { knew, ..effect });
        }
        effects
    }

    fn replay(&self, at: usize) {
        self.plain(at).replay(self.history(at));
    }

    fn hold(&mut self, at: usize, stamp: HlcTimestamp) {
        self.held[at].insert(stamp);
        self.clocks[at] = self.clocks[at].max(stamp.time);
    }

    fn write(&mut self, at: usize) -> &'static str {
        let count = self.rng.usize(1..4);
        let sql: Vec<_> = (0..count).map(|_| random_statement(&mut self.rng)).collect();
        let sql: Vec<_> = sql.iter().map(String::as_str).collect();
        self.replay(at);
        self.clocks[at] += self.rng.u64(1..4);
        let stamp = self.nodes[at].stamp(self.clocks[at]);
        let is_causal = self.txns.len() >= self.upgrade_at;
        self.nodes[at].db.set_causal_deletes(is_causal);
        let local = self.nodes[at].run(stamp.time, &statements(&sql), Limits::default());
        assert_eq!(local.is_ok(), self.plain(at).run(&sql), "{sql:?}: {local:?}");
        self.plain(at).assert_equals(&self.nodes[at], &sql);
        let Ok(local) = local else { return "refused" };
        let txn = Txn { stamp, rows: local.rows, deps: local.deps };
        self.truth.insert(stamp, self.true_effects(at, &txn, is_causal));
        self.pasts.insert(stamp, self.held[at].clone());
        self.txns.insert(stamp, txn);
        self.written_under.insert(stamp, self.schemas[at]);
        self.hold(at, stamp);
        "written"
    }

    fn deliver(&mut self, at: usize) -> &'static str {
        let held = &self.held[at];
        let ready = |txn: &&Txn| {
            let earlier = self.txns.range(..txn.stamp).map(|(stamp, _)| stamp);
            let mut needed = earlier.filter(|s| s.origin == txn.stamp.origin).chain(&txn.deps);
            self.written_under[&txn.stamp] <= self.schemas[at]
                && (!self.causal || needed.all(|stamp| held.contains(stamp)))
        };
        let again = self.rng.u8(..5) == 0;
        let choices = self.txns.values().filter(|txn| txn.stamp.time > self.pruned[at]);
        let choices = choices.filter(|txn| held.contains(&txn.stamp) == again).filter(ready);
        let Some(txn) = self.rng.choice(choices.cloned().collect::<Vec<_>>()) else {
            return "idle";
        };
        self.nodes[at].apply(&[&txn]);
        self.hold(at, txn.stamp);
        if again { "repeated" } else { "delivered" }
    }

    /// Delivers several at once, which are then merged in key order.
    fn deliver_together(&mut self, at: usize) -> &'static str {
        let unpruned = self.txns.values().filter(|txn| txn.stamp.time > self.pruned[at]);
        let lacking = |txn: &&Txn| !self.held[at].contains(&txn.stamp);
        let mut txns: Vec<_> =
            unpruned.filter(lacking).take(self.rng.usize(..12)).cloned().collect();
        self.rng.shuffle(&mut txns);
        let rows: Vec<_> = txns.iter().map(|txn| (txn.stamp, &txn.rows)).collect();
        self.nodes[at].batch(|db| db.apply_together(&rows)).unwrap();
        txns.iter().for_each(|txn| self.hold(at, txn.stamp));
        if txns.len() > 1 { "together" } else { "idle" }
    }

    /// Prunes as far as every node holds everything and will write nothing more, and this one holds
    /// all that was written before its node held as much.
    fn prune(&mut self, at: usize) -> &'static str {
        let unspread = self.txns.keys().find(|s| !self.held.iter().all(|held| held.contains(s)));
        let point = self.clocks.into_iter().chain(unspread.map(|stamp| stamp.time - 1)).min();
        let lacked = self.pasts.iter().filter(|(stamp, _)| !self.held[at].contains(stamp));
        let unseen = lacked.filter_map(|(_, past)| self.txns.keys().find(|it| !past.contains(it)));
        let point = unseen.map(|stamp| stamp.time - 1).chain(point).min();
        let (point, budget) = (point.unwrap(), self.rng.usize(1..30));
        let before = self.nodes[at].db.tombstones();
        self.nodes[at].batch(|db| db.prune_step(point, budget)).unwrap();
        self.pruned[at] = point.max(self.pruned[at]);
        if self.nodes[at].db.tombstones() < before { "pruned markers" } else { "pruned" }
    }

    /// Merges another node's file into this one's, as catching up from a snapshot does.
    fn absorb(&mut self, at: usize) -> &'static str {
        let from = (at + self.rng.usize(1..NODES)) % NODES;
        while self.schemas[at] < self.schemas[from] {
            self.migrate(at);
        }
        let [ours, theirs] = self.nodes.get_disjoint_mut([at, from]).unwrap();
        let lacks = |stamp| !self.held[at].contains(&stamp);
        // A stream may hold more than its reader lacks, and be judged against a file or its copy.
        let (spare, apart) = (self.txns.len().is_multiple_of(2), self.txns.len().is_multiple_of(3));
        let mut stream = Vec::new();
        let wanted = |stamp| spare || lacks(stamp);
        meshrow_store::write_changes(theirs.db.connection(), wanted, &mut stream).unwrap();

        if apart {
            ours.db.make_room_to_merge().unwrap();
        }
        let schema = rows(ours.db.connection(), "sqlite_schema");
        let original = Connection::open(ours.path()).unwrap();
        let (mut merge, mut stream) = (Merge::begin(&mut ours.db).unwrap(), &stream[..]);
        let mut judge = Judge::new(if apart { &original } else { ours.db.connection() }).unwrap();
        while let Some(verdicts) = {
            let conn = if apart { &original } else { ours.db.connection() };
            judge.next(conn, &mut stream, lacks).unwrap()
        } {
            merge.carry_out(&mut ours.db, &verdicts).unwrap();
        }
        drop(judge);
        merge.finish(&mut ours.db).unwrap();
        assert_eq!(rows(ours.db.connection(), "sqlite_schema"), schema);
        assert_eq!(rows(ours.db.connection(), "pragma_integrity_check"), ["'ok'"]);

        self.held[from].clone().into_iter().for_each(|stamp| self.hold(at, stamp));
        if self.schemas[at] > self.schemas[from] { "absorbed an older schema" } else { "absorbed" }
    }

    /// Mostly writes and merges, so that each merge has much to settle.
    fn step_apart(&mut self, at: usize) -> &'static str {
        match self.rng.u8(..40) {
            0..20 => self.write(at),
            20..25 => self.absorb(at),
            25 => self.migrate(at),
            _ => self.step(at),
        }
    }

    fn step_in_bulk(&mut self, at: usize) -> &'static str {
        match self.rng.u8(..10) {
            0..4 => self.write(at),
            4 => self.deliver_together(at),
            _ => self.step(at),
        }
    }

    fn step(&mut self, at: usize) -> &'static str {
        let recent_bytes = [0, 300, 1000, 1 << 20, 1 << 20][self.rng.usize(..5)];
        self.nodes[at].db.set_recent_versions_limit(recent_bytes);
        match self.rng.u8(..40) {
            0..13 => self.write(at),
            13..34 => self.deliver(at),
            34..38 => self.prune(at),
            38 => self.absorb(at),
            _ => {
                self.nodes[at].reopen();
                "restarted"
            }
        }
    }
}

/// Checks random histories of such steps, and that they reach each of `paths`.
fn check_histories(step: fn(&mut World, usize) -> &'static str, paths: &[&str]) {
    let mut reached = BTreeMap::new();
    for seed in seeds(0..60) {
        let mut world = World::new(seed);
        for _ in 0..250 {
            let at = world.rng.usize(..NODES);
            let what = step(&mut world, at);
            world.replay(at);
            world.plain(at).assert_equals(&world.nodes[at], what);
            *reached.entry(what).or_insert(0) += 1;
            if world.nodes[at].db.take_lost_inserts() > 0 {
                *reached.entry("lost an insert").or_insert(0) += 1;
            }
        }
        for at in 0..NODES {
            while world.schemas[at] + 1 < world.plains.len() {
                world.migrate(at);
            }
        }
        let plain = world.plains.last().unwrap();
        plain.replay(world.truth.iter().flat_map(|(at, all)| all.iter().map(|it| (*at, it))));
        for (node, held) in world.nodes.iter_mut().zip(&world.held) {
            let missing = world.txns.values().filter(|txn| !held.contains(&txn.stamp));
            node.apply(&missing.collect::<Vec<_>>());
            node.prune(u64::MAX);
            plain.assert_equals(node, "the end");
            assert_eq!(node.db.tombstones(), 0);
        }
    }
    println!("{reached:?}");
    for path in paths.iter().chain(&["lost an insert"]) {
        assert!(reached.contains_key(path), "no step was {path}");
    }
}

#[test]
fn every_store_equals_plain_sqlite_replaying_its_effects_by_the_rule() {
    let paths = ["written", "refused", "repeated", "pruned markers", "absorbed", "restarted"];
    check_histories(World::step, &paths);
}

#[test]
fn merging_whole_files_across_schema_changes_equals_the_same_replay() {
    let paths = ["absorbed", "absorbed an older schema", "migrated", "pruned markers", "delivered"];
    check_histories(World::step_apart, &paths);
}

#[test]
fn merging_transactions_together_in_key_order_equals_the_same_replay() {
    check_histories(World::step_in_bulk, &["together", "delivered", "pruned markers"]);
}
