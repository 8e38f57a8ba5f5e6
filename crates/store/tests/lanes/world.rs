//! Two authors, three stores that merge what those write, and plain SQLite.

use std::collections::BTreeSet;

use bytes::Bytes;
use fastrand::Rng;
use meshrow_core::ids::{HlcTimestamp, OriginId};
use meshrow_core::rows::{RowVersions, TableId, Value};
use meshrow_store::{Database, Error, Limits, open_to_read, rows_in_lanes};
use rusqlite::Connection;

use crate::node::{Node, Txn, fleet, rows, statements};
use crate::sql::{FAILING, MIGRATIONS, SCHEMA, Shape, TABLES};

const LANES: [usize; 3] = [0, 1, 7];
/// Times are this far apart, so that an era just after a prune point is no transaction's.
const TICK: u64 = 10;

pub const EVERYTHING: [&str; 11] = [
    "lanes",
    "retracted",
    "rolled back",
    "malformed",
    "failed",
    "own write",
    "migrated",
    "shadowed",
    "spilled",
    "pruned",
    "lost an insert",
];

pub struct World {
    rng: Rng,
    shape: Shape,
    /// The second writes only the contested table.
    authors: [Node; 2],
    stores: [Node; 3],
    plain: Connection,
    time: u64,
    pruned: u64,
    migrations: usize,
    /// Every key that has been written.
    keys: BTreeSet<(TableId, Vec<Value>)>,
    reached: BTreeSet<&'static str>,
}

fn apply(db: &mut Database, txns: &[Txn]) -> meshrow_store::Result<Vec<u64>> {
    db.apply_together(&Vec::from_iter(txns.iter().map(|it| (it.stamp, &it.rows))))
}

impl World {
    pub fn new(mut rng: Rng) -> Self {
        let ([author, rival, mut stores @ ..], plain) =
            (fleet::<5>(SCHEMA), Connection::open_in_memory().unwrap());
        author.db.catalog().statements().for_each(|sql| plain.execute_batch(sql).unwrap());
        let (recent_bytes, packs) = ([0, 2000, 20_000, 1 << 20][rng.usize(..4)], rng.bool());
        for (store, lanes) in stores.iter_mut().zip(LANES) {
            store.db.set_lanes(lanes);
            store.db.set_recent_versions_limit(recent_bytes);
            if packs {
                store.db.allow_packed_versions();
            }
        }
        let (shape, authors, (keys, reached)) =
            (Shape::new(&mut rng), [author, rival], Default::default());
        Self {
            rng,
            shape,
            authors,
            stores,
            plain,
            time: 0,
            pruned: 0,
            migrations: 0,
            keys,
            reached,
        }
    }

    fn tick(&mut self) -> u64 {
        self.time += TICK;
        self.time
    }

    fn write(&mut self, author: usize, sql: &[String]) -> Txn {
        let (time, sql) = (self.tick(), Vec::from_iter(sql.iter().map(String::as_str)));
        if author == 0 {
            sql.iter().for_each(|sql| self.plain.execute_batch(sql).unwrap());
        }
        self.authors[author].write(time, &sql)
    }

    /// The authors write apart. The stores get all that in any order, and then are compared.
    pub fn episode(&mut self) {
        let mut txns = Vec::new();
        if self.time == 0 {
            let sql = TABLES.map(|table| self.shape.fill(&mut self.rng, table));
            txns.push(self.write(0, &sql));
        }
        for _ in 0..self.rng.usize(4..16) {
            let (rng, author) = (&mut self.rng, usize::from(txns.len() % 3 == 2));
            let count = rng.usize(1..4);
            let statement = |_| {
                let table = TABLES[rng.usize(2 * author..3)];
                self.shape.statement(rng, table)
            };
            let sql = Vec::from_iter((0..count).map(statement));
            txns.push(self.write(author, &sql));
        }
        let mut waiting = txns.clone();
        waiting.extend(txns.iter().filter(|_| self.rng.u8(..8) == 0).cloned());
        if self.rng.bool() {
            self.rng.shuffle(&mut waiting);
        }
        while !waiting.is_empty() {
            let lots = if self.rng.u8(..8) == 0 { Self::shadow } else { Self::batch };
            txns.extend(lots(self, &mut waiting));
        }
        for author in &mut self.authors {
            author.batch(|db| apply(db, &txns)).unwrap();
        }
        let effects = txns.iter().flat_map(Txn::effects);
        let keys = BTreeSet::from_iter(effects.map(|it| (it.table, it.key)));
        self.compare(&keys);
        self.keys.extend(keys);
        if self.rng.u8(..4) == 0 {
            self.prune();
        }
    }

    fn lot(&mut self, waiting: &mut Vec<Txn>) -> Vec<Txn> {
        waiting.drain(..waiting.len().min(self.rng.usize(1..9))).collect()
    }

    fn each(&mut self, mut work: impl FnMut(&mut Database)) {
        self.stores.iter_mut().for_each(|store| work(&mut store.db));
    }

    /// A store that had nothing to forget keeps its last prune point. Its inserts and deletes name that, and would
    /// not be the same transaction as the others'.
    fn have_pruned_alike(&self) -> bool {
        self.stores.iter().all(|it| it.db.pruned() == self.stores[0].db.pruned())
    }

    /// Gives the transactions that the stores have made themselves.
    fn batch(&mut self, waiting: &mut Vec<Txn>) -> Vec<Txn> {
        let (before, rolls_back, mut made) = (waiting.clone(), self.rng.u8(..6) == 0, Vec::new());
        self.each(|db| db.begin().unwrap());
        for _ in 0..self.rng.u8(1..4) {
            let (lot, in_lanes) = (self.lot(waiting), rows_in_lanes());
            let counts = Vec::from_iter(lot.iter().map(|it| it.effects().len() as u64));
            self.each(|db| assert_eq!(apply(db, &lot).unwrap(), counts));
            self.reached.extend((rows_in_lanes() > in_lanes).then_some("lanes"));
            let stamp = HlcTimestamp { time: self.tick(), origin: OriginId(9) };
            let run = |db: &mut Database, sql: &str| {
                db.run_local(&statements(&[sql]), stamp, &Limits::default())
            };
            let what = match self.rng.u8(..12) {
                0 => {
                    let count = self.rng.usize(..=lot.len());
                    self.each(|db| db.retract(count).unwrap());
                    waiting.extend_from_slice(&lot[lot.len() - count..]);
                    "retracted"
                }
                1 => {
                    let bad = Txn { stamp, rows: Bytes::from_static(&[0xff]), deps: Vec::new() };
                    let lot = [&waiting[..], &[bad]].concat();
                    self.each(|db| assert!(matches!(apply(db, &lot), Err(Error::Unappliable(_)))));
                    "malformed"
                }
                2 => {
                    self.each(|db| assert!(matches!(run(db, FAILING), Err(Error::Client(_)))));
                    "failed"
                }
                3 | 4 if self.have_pruned_alike() => {
                    let (sql, mut all) =
                        (self.shape.statement(&mut self.rng, "contested"), Vec::new());
                    self.each(|db| all.push(run(db, &sql).unwrap().rows));
                    assert!(
                        all.iter().all(|it| *it == all[0]),
                        "the stores make other effects of {sql}"
                    );
                    made.push(Txn { stamp, rows: all.remove(0), deps: Vec::new() });
                    "own write"
                }
                5 if !rolls_back && self.migrate() => "migrated",
                _ => continue,
            };
            self.reached.insert(what);
        }
        if self.rng.bool() {
            self.each(|db| db.write_ahead().unwrap());
        }
        self.each(|db| if rolls_back { db.rollback() } else { db.commit() }.unwrap());
        if rolls_back {
            self.reached.insert("rolled back");
            (*waiting, made) = (before, Vec::new());
        }
        made
    }

    /// The stores do so inside a batch, and go on to merge rows of the older schema.
    fn migrate(&mut self) -> bool {
        let Some(ddl) = MIGRATIONS.get(self.migrations) else { return false };
        let change = meshrow_schema::plan(self.authors[0].db.catalog(), &[ddl]).unwrap().encode();
        for author in &mut self.authors {
            assert!(author.batch(|db| db.apply_schema(&change)).unwrap());
        }
        self.each(|db| assert!(db.apply_schema(&change).unwrap()));
        self.plain.execute_batch(ddl).unwrap();
        self.migrations += 1;
        true
    }

    /// Merges some on a shadow, as large work is, and has that replace the file.
    fn shadow(&mut self, waiting: &mut Vec<Txn>) -> Vec<Txn> {
        let lots = [self.lot(waiting), self.lot(waiting)];
        for (store, lanes) in self.stores.iter_mut().zip(LANES) {
            let still = store.still().unwrap().finish().unwrap();
            let mut shadow = Database::shadow(still, store.dir.path()).unwrap();
            shadow.set_lanes(lanes);
            shadow.begin().unwrap();
            lots.iter().for_each(|lot| drop(apply(&mut shadow, lot).unwrap()));
            shadow.commit().unwrap();
            store.db.replace_with(&shadow).unwrap();
        }
        self.reached.insert("shadowed");
        Vec::new()
    }

    fn prune(&mut self) {
        self.pruned = self.rng.u64(self.pruned / TICK..=self.time / TICK) * TICK;
        for node in self.stores.iter_mut().chain(&mut self.authors) {
            while node.batch(|db| db.prune_step(self.pruned, 500)).unwrap() {}
        }
        self.reached.insert("pruned");
    }

    fn compare(&mut self, keys: &BTreeSet<(TableId, Vec<Value>)>) {
        let expected = TABLES.map(|table| match table {
            "contested" => self.authors[0].rows(table),
            _ => rows(&self.plain, table),
        });
        let mut first = None;
        for (store, lanes) in self.stores.iter_mut().zip(LANES) {
            let conn = open_to_read(&store.path()).unwrap();
            assert_eq!(rows(&conn, "pragma_integrity_check"), ["'ok'"], "{lanes} lanes");
            for (table, expected) in TABLES.iter().zip(&expected) {
                assert!(rows(&conn, table) == *expected, "{table} differs with {lanes} lanes");
            }
            assert_eq!(store.db.missing_rows(), 0, "{lanes} lanes");
            let versions =
                Vec::from_iter(keys.iter().map(|it| lasting(&mut store.db, it, self.pruned)));
            for ((ours, first), key) in
                versions.iter().zip(&*first.get_or_insert(versions.clone())).zip(keys)
            {
                assert_eq!(ours, first, "the versions of {key:?} with {lanes} lanes");
            }
            if lanes > 1 {
                let has_runs = !rows(&conn, "(SELECT 1 FROM _meshrow_runs LIMIT 1)").is_empty();
                self.reached.extend(has_runs.then_some("spilled"));
                self.reached.extend((store.db.take_lost_inserts() > 0).then_some("lost an insert"));
            }
        }
    }

    pub fn finish(mut self) -> BTreeSet<&'static str> {
        self.stores.iter_mut().for_each(Node::reopen);
        self.compare(&self.keys.clone());
        self.reached
    }
}

/// A key's versions, less what a store may have forgotten: all up to the prune point, and the values of dropped
/// columns. Only the latest of their times matters for how long they are kept.
fn lasting(
    db: &mut Database,
    (table, key): &(TableId, Vec<Value>),
    pruned: u64,
) -> (RowVersions, u64) {
    let (row, mut versions) = db.inspect(*table, key).unwrap();
    let newest = versions.newest().max(pruned);
    let RowVersions { life, assigned, hidden } = &mut versions;
    assert!(newest == pruned || life.live == row.is_some(), "{key:?} has the versions {life:?}");
    (life.live, life.displaced) = (row.is_some(), 0);
    for stamp in [&mut life.since, &mut life.era, &mut life.deleted] {
        *stamp = Some(*stamp).filter(|it| it.time > pruned + 1).unwrap_or_default();
    }
    assigned.retain(|it| it.1.time > pruned);
    let table = db.catalog().table_by_id(*table).unwrap();
    hidden.retain(|cell| {
        table.column_by_id(cell.0).is_some() && assigned.iter().any(|it| it.0 == cell.0)
    });
    (versions, newest)
}
