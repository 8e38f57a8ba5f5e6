//! The Larkspan workload as peers' transactions.

use std::time::Duration;

use bytes::Bytes;
use meshrow_core::ids::{HlcTimestamp, OriginId};
use meshrow_core::rows::{Effect, Knew, Op, Value, encode};
use meshrow_workload::{self as workload, ChangeKind, Dataset, Host, Table, WriteConfig, Writes};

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

pub fn dataset(rows: u64) -> Dataset {
    Dataset::new(rows, rows, Host::numbered(900, &["iad", "fra", "sin"]))
}

/// The initial rows, 1,000 to a transaction.
pub fn load(data: &Dataset) -> impl Iterator<Item = Bytes> {
    let batches = (data.rows() / 1000).max(1);
    (0..batches).map(move |batch| {
        let part = move |table| {
            let edge = move |batch| (u64::from(data.count(table)) * batch / batches) as u32;
            (edge(batch)..edge(batch + 1)).map(move |row| {
                let mut key = data.row(table, row);
                let first = table.key_columns().len();
                let cells = (first..).zip(key.split_off(first)).collect();
                effect(table, Op::Insert, key, cells)
            })
        };
        encode(Table::ALL.into_iter().flat_map(part)).into()
    })
}

pub fn writes(data: &Dataset, seed: u64, rate: f64) -> impl Iterator<Item = Txn> {
    Writes::new(data, WriteConfig::new(seed, rate)).map(|write| {
        let effects = write.changes(data).into_iter().map(|change| {
            let op = match change.kind {
                ChangeKind::Insert => Op::Insert,
                ChangeKind::Update => Op::Update,
                ChangeKind::Delete => Op::Delete,
            };
            effect(change.table, op, change.key, change.cells)
        });
        let time = START + write.due.as_micros() as u64;
        Txn {
            due: write.due,
            stamp: HlcTimestamp { time, origin: origin(write.node) },
            rows: encode(effects).into(),
        }
    })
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
    table: Table,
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
