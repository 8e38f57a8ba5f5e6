//! A store in a temporary directory, with a transaction at a time.

use std::path::PathBuf;

use bytes::Bytes;
use meshrow_core::ids::{HlcTimestamp, OriginId};
use meshrow_core::rows::{Effect, decode};
use meshrow_model::{ApiError, Statement};
pub use meshrow_seeds::seeds;
use meshrow_store::{Database, Error, Judge, Limits, Local, Merge};
use rusqlite::Connection;
use rusqlite::types::ValueRef;
use tempfile::TempDir;

pub struct Node {
    pub db: Database,
    pub origin: OriginId,
    pub dir: TempDir,
}

#[derive(Clone, Debug)]
pub struct Txn {
    pub stamp: HlcTimestamp,
    pub rows: Bytes,
    pub deps: Vec<HlcTimestamp>,
}

impl Txn {
    pub fn effects(&self) -> Vec<Effect> {
        decode(&self.rows).unwrap()
    }
}

/// `N` nodes with the same schema.
pub fn fleet<const N: usize>(ddl: &str) -> [Node; N] {
    let mut nodes = unguarded_fleet(ddl);
    nodes.iter_mut().try_for_each(|node| node.db.guard_second_names()).unwrap();
    nodes
}

/// The same, as before the fleet's format 4.
pub fn unguarded_fleet<const N: usize>(ddl: &str) -> [Node; N] {
    std::array::from_fn(|index| {
        let dir = tempfile::tempdir().unwrap();
        let mut db = Database::open(&dir.path().join("data.db")).unwrap();
        db.set_hidden(false).unwrap();
        let mut node = Node { db, origin: OriginId(index as u64 + 1), dir };
        node.migrate(ddl);
        node
    })
}

pub fn statements(sql: &[&str]) -> Vec<Statement> {
    sql.iter().map(|sql| (*sql).into()).collect()
}

impl Node {
    pub fn still(&mut self) -> meshrow_store::Result<meshrow_store::Exposure> {
        self.db.still(&self.path().with_file_name(""))
    }

    pub fn path(&self) -> PathBuf {
        self.dir.path().join("data.db")
    }

    pub fn reopen(&mut self) {
        // A file has one writer at a time, so another stands in while this one closes.
        self.db = Database::open(&self.dir.path().join("stand-in.db")).unwrap();
        self.db = Database::open(&self.path()).unwrap();
    }

    pub fn stamp(&self, time: u64) -> HlcTimestamp {
        HlcTimestamp { time, origin: self.origin }
    }

    pub fn batch<T>(&mut self, work: impl FnOnce(&mut Database) -> T) -> T {
        self.db.begin().unwrap();
        let result = work(&mut self.db);
        self.db.commit().unwrap();
        result
    }

    pub fn migrate(&mut self, ddl: &str) {
        let change = meshrow_schema::plan(self.db.catalog(), &[ddl]).unwrap().encode();
        assert!(self.batch(|db| db.apply_schema(&change)).unwrap());
    }

    /// Makes a change that today's rules may refuse, as an older release could have.
    pub fn migrate_unjudged(&mut self, ddl: &str) {
        let change = meshrow_schema::plan_unjudged(self.db.catalog(), &[ddl]).unwrap().encode();
        assert!(self.batch(|db| db.apply_schema(&change)).unwrap());
    }

    pub fn run(&mut self, time: u64, sql: &[Statement], limits: Limits) -> Result<Local, ApiError> {
        let stamp = self.stamp(time);
        self.batch(|db| db.run_local(sql, stamp, &limits)).map_err(client_error)
    }

    pub fn write(&mut self, time: u64, sql: &[&str]) -> Txn {
        let Local { rows, deps, .. } = self.run(time, &statements(sql), Limits::default()).unwrap();
        Txn { stamp: self.stamp(time), rows, deps }
    }

    pub fn apply(&mut self, txns: &[&Txn]) {
        for txn in txns {
            self.batch(|db| db.apply_rows(txn.stamp, &txn.rows)).unwrap();
        }
    }

    /// Merges another node's file into this one's, as catching up from a snapshot does.
    pub fn absorb(&mut self, other: &Self, lacks: impl Fn(HlcTimestamp) -> bool + Copy) {
        let mut stream = Vec::new();
        meshrow_store::write_changes(other.db.connection(), lacks, &mut stream).unwrap();
        let (mut merge, mut stream) = (Merge::begin(&mut self.db).unwrap(), &stream[..]);
        let mut judge = Judge::new(self.db.connection()).unwrap();
        while let Some(verdicts) = judge.next(self.db.connection(), &mut stream, lacks).unwrap() {
            merge.carry_out(&mut self.db, &verdicts).unwrap();
        }
        drop(judge);
        merge.finish(&mut self.db).unwrap();
    }

    pub fn prune(&mut self, point: u64) {
        while self.batch(|db| db.prune_step(point, 3)).unwrap() {}
    }

    pub fn rows(&self, table: &str) -> Vec<String> {
        rows(self.db.connection(), table)
    }
}

pub fn client_error(error: Error) -> ApiError {
    match error {
        Error::Client(error) => error,
        other => panic!("not the client's fault: {other}"),
    }
}

/// A table's rows in the order that SQLite gives them, with every byte and type showing.
pub fn rows(conn: &Connection, table: &str) -> Vec<String> {
    let mut select = conn.prepare_cached(&format!("SELECT * FROM {table}")).unwrap();
    let show = |value: ValueRef<'_>| match value {
        ValueRef::Null => "NULL".to_owned(),
        ValueRef::Integer(number) => number.to_string(),
        ValueRef::Real(number) => format!("{number:?}"),
        ValueRef::Text(bytes) => format!("'{}'", bytes.escape_ascii()),
        ValueRef::Blob(bytes) => format!("x'{}'", bytes.escape_ascii()),
    };
    let mut found = select.query([]).unwrap();
    let mut rows = Vec::new();
    while let Some(row) = found.next().unwrap() {
        let cells: Vec<_> = (0..).map_while(|index| row.get_ref(index).ok()).map(show).collect();
        rows.push(cells.join(" "));
    }
    rows
}
