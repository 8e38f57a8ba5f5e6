//! The Larkspan workload as peers' transactions.

use std::time::Duration;

use bytes::Bytes;
use meshrow_core::ids::{HlcTimestamp, OriginId};
use meshrow_core::rows::{Effect, Knew, Op, Value, encode};
use meshrow_workload::{self as workload, ChangeKind, Dataset, Host, Table, WriteConfig, Writes};

/// Loading stamps its transactions before this, and traffic after.
pub const START: u64 = 1_800_000_000_000_000;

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
    Writes::new(data, WriteConfig::new(seed, rate)).zip(0..).map(|(write, number)| {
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
            stamp: HlcTimestamp { time, origin: OriginId(number) },
            rows: encode(effects).into(),
        }
    })
}

/// Deletes of `count` services that the dataset never had, 10,000 to a transaction.
pub fn deletes(count: u64) -> impl Iterator<Item = Bytes> {
    let key = || vec![format!("svc-{:016x}", fastrand::u64(..)).into()];
    let delete = move |_| effect(Table::Services, Op::Delete, key(), Vec::new());
    (0..count / 10_000).map(move |_| encode((0..10_000).map(delete)).into())
}

fn effect(
    table: Table,
    op: Op,
    key: Vec<workload::Value>,
    cells: Vec<(usize, workload::Value)>,
) -> Effect {
    let cells = cells.into_iter().map(|(column, cell)| (column as u32, value(cell))).collect();
    let effect = Effect::new(table as u32 + 1, op, key.into_iter().map(value).collect(), cells);
    Effect { knew: Knew::Nothing { pruned: 0 }, ..effect }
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
