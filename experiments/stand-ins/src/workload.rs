//! Larkspan's rows and writes, as effects.

use std::time::Duration;

use bytes::Bytes;
use meshrow_core::rows::{Effect, Knew, Op, Value, encode};
use meshrow_workload::{self as workload, Burst, ChangeKind, Dataset, Host, WriteConfig, Writes};

use crate::Play;

pub const ROWS: u64 = 4_000_000;
pub const CALM: Duration = Duration::from_secs(10);

pub struct Write {
    pub due: Duration,
    pub node: usize,
    pub rows: Bytes,
    /// The earlier writes that inserted rows which this one changes.
    pub causes: Vec<usize>,
}

pub fn hosts(nodes: usize) -> Vec<Host> {
    Host::numbered(nodes, &["iad", "fra", "sin"])
}

pub fn draw(play: &Play) -> Vec<Write> {
    let data = Dataset::new(ROWS, ROWS, hosts(play.regions * play.each));
    let mut config = WriteConfig::new(fastrand::u64(..), 6000.0);
    let during = CALM..CALM + Duration::from_secs(play.seconds);
    let end = during.end + CALM / 2;
    config.bursts.push(Burst { during, rows_per_sec: play.rate });
    let mut inserts = std::collections::HashMap::new();
    let writes = Writes::new(&data, config).take_while(|it| it.due < end).enumerate();
    let writes = writes.map(|(index, write)| {
        let mut causes = Vec::new();
        let effects = write.changes(&data).into_iter().map(|change| {
            let op = match change.kind {
                ChangeKind::Insert => Op::Insert,
                ChangeKind::Update => Op::Update,
                ChangeKind::Delete => Op::Delete,
            };
            let effect = effect(change.table as usize, op, change.key, change.cells);
            let row = (effect.table, effect.key.clone());
            causes.extend(inserts.get(&row).filter(|it| **it != index));
            if op == Op::Insert {
                inserts.insert(row, index);
            }
            effect
        });
        let rows = encode(effects).into();
        // The real node is number 0, and its share goes to its neighbour.
        Write { due: write.due, node: write.node.max(1), rows, causes }
    });
    writes.collect()
}

pub fn effect(
    table: usize,
    op: Op,
    key: Vec<workload::Value>,
    cells: Vec<(usize, workload::Value)>,
) -> Effect {
    let value = |value| match value {
        workload::Value::Null => Value::Null,
        workload::Value::Integer(number) => number.into(),
        workload::Value::Real(number) => number.into(),
        workload::Value::Text(text) => text.into(),
        workload::Value::Blob(bytes) => Value::Blob(bytes),
    };
    let cells = cells.into_iter().map(|(column, cell)| (column as u32, value(cell))).collect();
    let effect = Effect::new(table as u32 + 1, op, key.into_iter().map(value).collect(), cells);
    Effect { knew: Knew::Nothing { pruned: 0 }, ..effect }
}
