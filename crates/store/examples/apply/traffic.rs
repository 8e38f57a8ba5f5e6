//! The benchmark's workloads as peers' transactions.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshrow_core::ids::{HlcTimestamp, OriginId};
use meshrow_core::rows::{Effect, Knew, Op, Value, encode};
use meshrow_workload::{
    self as workload, Assigned, ChangeKind, Dataset, Host, RowChange, Shape, Table, TableInfo,
    Workload, Write, WriteConfig, Writes,
};

/// Loading stamps its transactions before this, and traffic after.
pub const START: u64 = 1_800_000_000_000_000;
const WEEK: u64 = 7 * 86_400_000_000;
/// Every author has last pruned a week before the traffic.
const KNEW: Knew = Knew::Nothing { pruned: START - WEEK };

pub struct Txn {
    pub due: Duration,
    pub stamp: HlcTimestamp,
    pub rows: Bytes,
}

/// Which keys the writes have.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Keys {
    /// The shape's own, by Zipf's law.
    Zipf,
    /// Inserts into a log of events, in order.
    Sequential,
    /// Updates of one event.
    One,
}

const EVENTS: &str =
    "CREATE TABLE events (id INTEGER PRIMARY KEY, kind INTEGER, at INTEGER, note TEXT);
    CREATE INDEX events_by_kind ON events (kind, at)";

pub struct Data {
    shape: Arc<dyn Workload>,
    /// The same, if it is that shape.
    larkspan: Option<Dataset>,
}

impl Data {
    pub fn new(shape: Shape, rows: u64) -> Self {
        let hosts = || Host::numbered(900, &["iad", "fra", "sin"]);
        let larkspan = (shape == Shape::Larkspan).then(|| Dataset::new(rows, rows, hosts()));
        Self { shape: shape.workload(rows, rows, hosts()), larkspan }
    }

    pub fn schema(&self) -> Vec<String> {
        self.shape.tables().iter().flat_map(TableInfo::create).chain([EVENTS.into()]).collect()
    }

    /// The initial rows, 1,000 to a transaction.
    pub fn load(&self) -> impl Iterator<Item = Bytes> {
        let (tables, batches) = (self.shape.tables(), (self.shape.rows() / 1000).max(1));
        (0..batches).map(move |batch| {
            let effects = tables.iter().enumerate().flat_map(|(number, table)| {
                let edge = |batch| (u64::from(table.rows) * batch / batches) as u32;
                (edge(batch)..edge(batch + 1)).map(move |row| {
                    let mut key = self.shape.loaded_row(number, row);
                    let cells = (table.key_len..).zip(key.split_off(table.key_len)).collect();
                    effect(number, Op::Insert, key, cells)
                })
            });
            encode(effects).into()
        })
    }

    pub fn writes(&self, keys: Keys, seed: u64, rate: f64) -> impl Iterator<Item = Txn> {
        let (config, tables, mut events) = (WriteConfig::new(seed, rate), self.shape.tables(), 0);
        let writes = match &self.larkspan {
            Some(data) => Writes::new(data, config),
            None => self.shape.writes(config),
        };
        let mut time = START;
        writes.map(move |write| {
            time = (time + 1).max(START + write.due.as_micros() as u64);
            let mut effects = self.effects(&write, &tables);
            for it in effects.iter_mut().filter(|_| keys != Keys::Zipf) {
                let (op, id) = match keys {
                    Keys::One if events > 0 => (Op::Update, 0),
                    _ => (Op::Insert, events),
                };
                let values =
                    [fastrand::i64(..1000).into(), (time as i64).into(), "an event".into()];
                *it = effect(tables.len(), op, vec![id.into()], (1..).zip(values).collect());
                events += 1;
            }
            let stamp = HlcTimestamp { time, origin: origin(write.node) };
            Txn { due: write.due, stamp, rows: encode(effects).into() }
        })
    }

    /// In a drawn shape, a row that is replaced keeps its key.
    fn effects(&self, write: &Write, tables: &[TableInfo]) -> Vec<Effect> {
        if let Some(data) = &self.larkspan {
            let convert = |change: RowChange| {
                let op = match change.kind {
                    ChangeKind::Insert => Op::Insert,
                    ChangeKind::Update => Op::Update,
                    ChangeKind::Delete => Op::Delete,
                };
                effect(change.table as usize, op, change.key, change.cells)
            };
            return write.changes(data).into_iter().map(convert).collect();
        }
        let mut effects = Vec::new();
        for Assigned { table, row, mut cells, .. } in self.shape.assigned(write) {
            let (mut key, replaces) = (self.shape.loaded_row(table, row), cells[0].0 == 0);
            key.truncate(tables[table].key_len);
            cells.retain(|cell| cell.0 >= key.len());
            if replaces {
                effects.push(effect(table, Op::Delete, key.clone(), Vec::new()));
                effects.push(Effect { knew: Knew::Own, ..effect(table, Op::Insert, key, cells) });
            } else {
                effects.push(effect(table, Op::Update, key, cells));
            }
        }
        effects
    }
}

/// Deploys of the week before, as far as they leave `count` tombstones: each deletes a service that the
/// dataset never had, and its two health rows. A twentieth of the nodes make half of them.
pub fn deletes(count: u64) -> impl Iterator<Item = (HlcTimestamp, Bytes)> {
    let deploys = count / 9;
    (0..deploys).map(move |number| {
        let rows = (0..3).flat_map(|_| {
            let id = Value::from(format!("svc-{:016x}", fastrand::u64(..)));
            let checks = ["http", "tcp"].map(|it| (Table::Health, vec![id.clone(), it.into()]));
            [(Table::Services, vec![id])].into_iter().chain(checks)
        });
        let delete = |(table, key): (Table, _)| Effect {
            knew: KNEW,
            ..Effect::new(table as u32 + 1, Op::Delete, key, Vec::new())
        };
        let node = fastrand::usize(..if fastrand::bool() { 45 } else { 900 });
        let time = START - WEEK + 1 + WEEK / deploys * number + fastrand::u64(..WEEK / deploys);
        (HlcTimestamp { time, origin: origin(node) }, encode(rows.map(delete)).into())
    })
}

fn origin(node: usize) -> OriginId {
    OriginId(fastrand::Rng::with_seed(node as u64).u64(..))
}

fn effect(
    table: usize,
    op: Op,
    key: Vec<workload::Value>,
    cells: Vec<(usize, workload::Value)>,
) -> Effect {
    let cells = cells.into_iter().map(|(column, cell)| (column as u32, value(cell))).collect();
    let effect = Effect::new(table as u32 + 1, op, key.into_iter().map(value).collect(), cells);
    Effect { knew: KNEW, ..effect }
}

fn value(value: workload::Value) -> Value {
    match value {
        workload::Value::Null => Value::Null,
        workload::Value::Integer(number) => number.into(),
        workload::Value::Real(number) => number.into(),
        workload::Value::Text(text) => text.into(),
        workload::Value::Blob(bytes) => Value::Blob(bytes),
    }
}
